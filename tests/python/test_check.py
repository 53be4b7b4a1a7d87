"""--check on Python jobs."""

import collections
import operator
import os
import re
import sys
from pathlib import Path

import numpy as np
import pytest

import blockwork as bw

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"


class Forgetful:
    def __init__(self):
        self.total, self.step = 0, 0

    def __getstate__(self):
        return {"total": self.total, "step": 0}


def job_of(load=lambda block: np.full(3, 1 / (block.id + 3)), work=lambda state: None, value=np.sum,
           combine=operator.add):
    job = bw.Job(blocks=16)
    job.load(load)
    with job.repeat(3):
        job.each(work)
    return job, job.merge(lambda state: value(state), combine)


def add_noise(state, block):
    state += os.getpid() * (block.id == 6)


def count(state):
    state.step += 1
    state.total += state.step


@pytest.mark.parametrize("parts, finding", [
    (dict(work=add_noise), "step 1 (each) is not deterministic: for block 6 in iteration 0"),
    (dict(work=lambda state: state + np.random.default_rng().random()), "step 1 (each) is not deterministic"),
    (dict(load=lambda block: Forgetful(), work=count, value=lambda state: state.total), "does not survive saving"),
    (dict(combine=lambda a, b: (a + b) / 2), "step 2 (a merge) is not associative, beyond rounding"),
    (dict(value=lambda state: 1, combine=operator.sub), "not in its floating-point numbers"),
])
def test_a_flaw_is_named(run, parts, finding):
    with pytest.raises(bw.JobFailed, match=re.escape(finding)):
        run(job_of(**parts)[0], check=True)


@pytest.mark.parametrize("value", [np.sum, lambda state: float(state[0]), lambda state: state.astype("f4")])
def test_rounding_passes(run, value, capfd):
    job, total = job_of(value=value)
    assert np.all(run(job, check=True).get(total) > 1)
    assert "only up to floating-point rounding" in capfd.readouterr().err


@pytest.mark.parametrize("value, combine", [
    (lambda state: {(round(1 / state[0]) * 8, "x")}, operator.or_),
    (lambda state: collections.Counter([round(1 / state[0]) % 3]), lambda a, b: b + a),
    (lambda state: [("same", 1)] * 2, operator.iadd),
])
def test_equal_values_that_pickle_differently_pass(run, value, combine):
    run(job_of(value=value, combine=combine)[0], check=True)


def test_a_merge_after_one_whose_result_only_some_blocks_receive(run):
    job = bw.Job(cells=(4, 4), blocks=(4, 4))
    job.load(lambda block: [block.id])
    job.merge_along(0, lambda state: state[0], operator.add, lambda state, total: [total], to="first")
    total = job.merge(lambda state: state[0], operator.add)
    assert run(job, check=True).get(total) == run(job).get(total)


def test_merges_of_arrays_are_checked(run):
    job, _ = job_of()
    merged = job.merge_arrays(3, float, lambda state: state, np.add)
    job.scatter_arrays(3, float, lambda state: state, np.maximum, lambda state, first, share: None)
    assert np.allclose(run(job, check=True).get(merged), sum(1 / (block + 3) for block in range(16)))
    job.merge_arrays(3, float, lambda state: state, lambda a, b: (a + b) / 2)
    with pytest.raises(bw.JobFailed, match=re.escape("step 5 (a merge) is not associative, beyond rounding")):
        run(job, check=True)


@pytest.mark.parametrize("example", ["first_job.py", "connected_regions.py"])
def test_the_examples_pass(jobs, example):
    job = jobs.start(EXAMPLES / example, "--check", program=sys.executable)
    assert job.wait() == 0 and "check passed" in job.stderr, job.stderr
