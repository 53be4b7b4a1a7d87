"""A node forks its workers while its other threads run. See journal/blocked-worker.md."""

import pytest
from harness import BLOCKWORK
from probe import Probe


def start_with_hazard(jobs, probe, hazard):
    dir = jobs.folder / "job"
    preload = ["env", f"LD_PRELOAD={BLOCKWORK.parent / 'libfork_hazards.so'}", hazard,
               "ASAN_OPTIONS=verify_asan_link_order=0"]
    return jobs.spawn([*preload, *probe.command("--machines 2 --processes 2 --json --dir", dir)], dir)


def blocked_workers(job):
    return [note for note in job.events() if note["event"] == "worker-blocked"]


def test_no_worker_is_forked_while_a_preloaded_library_initializes_on_another_thread(jobs):
    probe = Probe(jobs, 20)
    job = start_with_hazard(jobs, probe, "SLOW_INITIALIZATION=1")
    assert job.outcome()["answer"] == probe.answer()
    assert not blocked_workers(job)


@pytest.mark.long
def test_a_worker_that_is_blocked_outside_any_callback_is_replaced(jobs):
    probe = Probe(jobs, 20)
    job = start_with_hazard(jobs, probe, f"BLOCK_ONE_WORKER={jobs.folder / 'blocked'}")
    assert job.outcome()["answer"] == probe.answer()
    assert len(blocked_workers(job)) == 1
