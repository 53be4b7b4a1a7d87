"""OpenMP works before a job and in its callbacks, where each worker has its share of the cores."""

import os

import pytest
from harness import BLOCKWORK

OPENMP_JOB = BLOCKWORK.parent / "openmp_job"


@pytest.fixture(autouse=True)
def two_cores(monkeypatch):
    monkeypatch.delenv("OMP_NUM_THREADS", raising=False)
    cores = os.sched_getaffinity(0)
    if len(cores) < 2:
        pytest.skip("needs two cores")
    os.sched_setaffinity(0, sorted(cores)[-2:])
    yield
    os.sched_setaffinity(0, cores)


@pytest.mark.parametrize("options, threads", [
    ("--processes 1", 2), ("--processes 2", 1), ("--machines 3 --processes 1 --kill m1@1", 1)])
def test_workers_share_out_the_cores(jobs, options, threads):
    outcome = jobs.start(options, program=OPENMP_JOB).outcome()
    assert [outcome[name] for name in ("before", "asked", "unasked", "after")] == [2, 8 * 3, 8 * threads, 2]


def test_the_users_own_number_of_threads_stands(jobs, monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "4")
    assert jobs.start("--processes 2", program=OPENMP_JOB).outcome()["unasked"] == 8 * 4


def test_openmp_may_be_linked_statically(jobs):
    program = BLOCKWORK.parent / "static_openmp_job"
    if not program.exists():
        pytest.skip("needs libgomp.a")
    assert jobs.start("--processes 1", program=program).outcome()["asked"] == 8 * 3
