"""A commit does not wait for the callbacks that come after its round."""

import os
import signal

from harness import BLOCKWORK


def start(jobs, switch, megabytes, *options):
    (jobs.folder / switch).touch()
    return jobs.start(megabytes, 2000, jobs.folder, "--machines 3 --processes 1", *options,
                      program=BLOCKWORK.parent / "saving_job")


def resume_and_check(jobs, job, switch, megabytes):
    (jobs.folder / switch).unlink()
    assert jobs.resume(job).outcome()["sum"] == str(3 * (megabytes << 17) + 3 * sum(range(101)))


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
