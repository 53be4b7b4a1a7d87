"""src/protocol/INVARIANTS.md names assertions and checkers that exist."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PROTOCOL = ROOT / "src/protocol"
ROWS = re.findall(r"^\| (\d+) \| .* \| (.*) \| (.*) \|$", (PROTOCOL / "INVARIANTS.md").read_text(), re.MULTILINE)


def conditions_in(file):
    found = re.findall(r"BW_REQUIRE\((.*?)\);", (PROTOCOL / file).read_text(), re.DOTALL)
    return [" ".join(condition.split()) for condition in found]


def assertions_of(cell):
    """Each is a file and the start of a condition."""
    for group in cell.split("; "):
        file, *conditions = re.findall(r"`([^`]+)`", group)
        assert conditions, cell
        yield from ((file, condition) for condition in conditions)


def test_the_invariants_are_numbered_in_order():
    assert ROWS and [int(number) for number, _, _ in ROWS] == list(range(1, len(ROWS) + 1))


def test_each_invariant_names_an_assertion_and_a_checker_that_exist():
    for number, assertions, checkers in ROWS:
        for file, start in assertions_of(assertions):
            assert any(condition.startswith(start) for condition in conditions_in(file)), (number, file, start)
        files = re.findall(r"`([^`]+)`", checkers)
        assert files and all((ROOT / "tests/simulation/checkers" / file).exists() for file in files), number


def test_every_assertion_on_a_new_record_is_listed():
    listed = tuple(start for _, cell, _ in ROWS for file, start in assertions_of(cell) if file == "invariants.cpp")
    assert [condition for condition in conditions_in("invariants.cpp") if not condition.startswith(listed)] == []
