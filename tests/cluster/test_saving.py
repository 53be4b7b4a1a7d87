"""A commit does not wait for the callbacks that come after its round; a result waits for room."""

import os
import resource
import signal

import pytest
from harness import BLOCKWORK, wait_until, words


def start(jobs, switch, megabytes, *options):
    (jobs.folder / switch).touch()
    return jobs.start(megabytes, 2000, jobs.folder, "--machines 3 --processes 1", *options,
                      program=BLOCKWORK.parent / "saving_job")


def resume_and_check(jobs, job, switch, megabytes):
    (jobs.folder / switch).unlink()
    assert jobs.resume(job).outcome()["sum"] == str(3 * (megabytes << 17) + 3 * sum(range(101)))


@pytest.mark.long
def test_a_commit_is_made_while_callbacks_run_and_a_signal_says_what_is_lost(jobs):
    job = start(jobs, "hold", 24, "--commit 2")
    job.wait_for_commit(2)
    job.process.terminate()
    assert "before one more commit could be made: round 2 is saved" in job.outcome(exit_status=1)["reason"]
    resume_and_check(jobs, job, "hold", 24)


def test_a_signal_saves_large_states_between_callbacks_of_two_seconds(jobs):
    job = start(jobs, "slow", 100)
    job.wait_for_round(1)
    os.killpg(job.process.pid, signal.SIGTERM)
    assert "after saving" in job.outcome(exit_status=1)["reason"]
    assert job.status()["committed_round"] >= 1
    resume_and_check(jobs, job, "slow", 100)


@pytest.mark.parametrize("machines", [1, 4])
@pytest.mark.parametrize("kind", ["merged value", "output"])
def test_a_result_that_no_store_can_hold_pauses_the_job_until_there_is_room(jobs, kind, machines):
    catalog = jobs.folder / "eddies.csv"
    command = {"merged value": words(BLOCKWORK.parent / "merge_job", "8 20000 1"),
               "output": words(BLOCKWORK, "census --synthetic 2,8,1024,1024 -o", catalog)}[kind]

    def start_under(limit):
        """The limit is on each file, so small writes still succeed."""
        dir = jobs.folder / f"job-{limit}"
        options = words(f"--machines {machines} --processes 1 --json --dir", dir)
        return jobs.spawn(["prlimit", f"--fsize={limit}:", *command, *options], dir)

    def answer_in(outcome):
        return catalog.read_bytes() if kind == "output" else {k: v for k, v in outcome.items() if isinstance(v, str)}

    expected = answer_in(start_under("unlimited").outcome())
    catalog.unlink(missing_ok=True)
    job = start_under(65536)
    status = job.wait_for(lambda status: "reason" in status)
    assert status["state"] == "paused" and "no store can hold the result" in status["reason"]
    wait_until(lambda: "paused: no store can hold the result" in job.stderr, "the launcher to say so")
    for pid in job.processes():
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    outcome = job.outcome()
    assert answer_in(outcome) == expected
    assert outcome["recoveries"] <= status["recoveries"] + 1
