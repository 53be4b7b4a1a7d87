"""Labelling as steps of a C++ plan. tests/python/test_label.py has most of the cases."""

import pytest
from harness import BLOCKWORK


def answer(jobs, *arguments):
    outcome = jobs.start(*arguments, program=BLOCKWORK.parent / "label_job").outcome()
    return outcome["regions"], outcome["cells"], outcome["digest"], outcome["recoveries"] > 0


@pytest.mark.sanitized
@pytest.mark.parametrize("blocks, ways, fault", [(5, 2, ""), (4, 16, "--kill m1@2"), (7, 1000, "--kill m0@1")])
def test_both_interfaces_give_one_answer_for_any_blocks_tree_and_fault(jobs, blocks, ways, fault):
    *expected, _ = answer(jobs, "both 40 1 16 --processes 1")
    assert expected[0] > 1000
    assert answer(jobs, "both 40", blocks, ways, "--machines 3 --processes 2", fault) == (*expected, bool(fault))
