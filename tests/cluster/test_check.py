"""--check, on jobs with known flaws and on sound ones."""

import pytest

from harness import BLOCKWORK, drill_answer

FLAWED_JOB = BLOCKWORK.parent / "flawed_job"


@pytest.mark.parametrize("flaw, finding", [
    ("load", "load is not deterministic: for block 9 "),
    ("send", "step 1 (an exchange's send) is not deterministic: for block 3 in iteration 0 it gave other messages"),
    ("each", "step 2 (each) is not deterministic: for block 5 in iteration 2 it gave another state"),
    ("static", "step 2 (each) is not deterministic"),
    ("unsaved", "the state does not survive saving: after it was saved and restored, step 2 (each) for block 4"),
    ("mean", "step 3 (a merge) is not associative, beyond rounding: with a of block 0, b of block 1 and c of block 2"),
    ("mixed", "step 3 (a merge) is not associative, and not in its floating-point numbers"),
    ("array", "step 3 (a merge) is not associative, beyond rounding"),
    ("combine", "step 3 (a merge) is not deterministic"),
    ("value", "step 3 (a merge) has a value that does not survive saving"),
    ("throws", "block 5 failed in round"),
])
def test_a_flaw_is_named(jobs, flaw, finding):
    assert finding in jobs.start(flaw, "--check", program=FLAWED_JOB).outcome(1)["reason"]


def test_rounding_is_told_apart_and_passes(jobs):
    job = jobs.start("rounding --check", program=FLAWED_JOB)
    assert job.outcome()["state"] == "done"
    assert "step 3 (a merge) is associative only up to floating-point rounding" in job.stderr


def test_a_merge_that_always_gives_its_first_value_is_remarked_on(jobs):
    job = jobs.start("later --check", program=FLAWED_JOB)
    assert job.wait() == 0 and "step 3 (a merge) always gives the first block's value" in job.stderr


def passes(job):
    outcome = job.outcome()
    assert "m1 killed" in job.stderr and "no machine was lost" not in job.stderr
    assert "check passed" in job.stderr and list(job.dir.iterdir()) == []
    return outcome


def test_the_order_of_an_unordered_map_is_no_flaw(jobs):
    passes(jobs.start("none --check", program=FLAWED_JOB))


def test_the_first_job_passes(jobs):
    passes(jobs.start("--check", program=BLOCKWORK.parent / "first_job"))


def test_the_persistence_example_passes(jobs):
    job = jobs.start("--check", program=BLOCKWORK.parent / "persistence")
    assert job.wait() == 0 and "check passed" in job.stderr, job.stderr
    assert "m1 killed" in job.stderr and "no machine was lost" not in job.stderr


@pytest.mark.sanitized
@pytest.mark.parametrize("options", ["--blocks 4,2,2 --rounds 9 --merge-every 2", "--blocks 7,1,1 --rounds 3"])
def test_the_drill_passes_and_gives_its_answer(jobs, options):
    assert passes(jobs.start("drill --check", options))["answer"] == drill_answer(options)


def test_the_census_passes_and_writes_its_catalog(jobs):
    census = "census --synthetic 4,2,96,128 --blocks 2,1,2,3 -o"
    passes(jobs.start(census, "checked.csv --check"))
    jobs.start(census, "plain.csv").outcome()
    assert (jobs.folder / "checked.csv").read_bytes() == (jobs.folder / "plain.csv").read_bytes()
