"""What one client of a pool may do to another's job, and what it does if machines go."""

import concurrent.futures
import contextlib
import json
import os
import signal
import subprocess

from harness import blockwork, send_signal, wait_until
from pools import kill, start_pool, submit, with_descendants
from test_pool import gated, open_gate

import blockwork as bw


def largest_id(pool):
    job = bw.Job(blocks=4)
    job.self_contained()
    job.load(lambda block: block.id)
    largest = job.merge(int, max)
    return job.run(pool=pool.dir).get(largest)


def test_a_client_cancels_only_the_job_that_it_means(jobs):
    machines, other = start_pool(jobs, 1), gated(jobs)
    pool = bw.Pool(str(machines.dir))
    assert not pool.cancel() and not pool.cancel(2)
    assert "not running" in blockwork("pool --cancel --job 2 --dir", pool.dir).stderr
    with concurrent.futures.ThreadPoolExecutor() as thread:
        own = thread.submit(largest_id, pool)
        wait_until(pool.cancel, "the call to be queued")
        assert "this process has cancelled" in str(own.exception())
    open_gate(jobs)
    other.outcome()
    assert not json.loads(blockwork("status --json", pool.dir).stdout).get("program_unfinished")


def test_any_client_cancels_the_job_of_a_dead_one_and_its_request_is_removed(jobs):
    machines = start_pool(jobs, 1)
    gated(jobs).kill()
    assert bw.Pool(str(machines.dir)).cancel()
    wait_until(lambda: not os.listdir(machines.dir / "requests"), "the request to go")


def test_a_client_that_is_queued_waits_for_stalled_machines(jobs):
    pool, first = start_pool(jobs, 1), gated(jobs)
    second = submit(jobs, 2, "drill --blocks 1,1,2")
    wait_until(lambda: "waiting for job 1" in second.stderr, lambda: second.stderr)
    for _ in range(3):  # so that it has seen the machine alive
        sign = (pool.dir / "seats/m0.beside").read_bytes()
        wait_until(lambda: (pool.dir / "seats/m0.beside").read_bytes() != sign, "a sign of life")
    send_signal(stalled := with_descendants(pool.process.pid), signal.SIGSTOP)
    wait_until(lambda: "no machine of the pool answers" in first.stderr, lambda: first.stderr)
    with contextlib.suppress(subprocess.TimeoutExpired):  # The other notices the silence at about the same time.
        second.process.wait(2)
    send_signal(stalled, signal.SIGCONT)
    open_gate(jobs)
    assert [first.wait(), second.wait()] == [0, 0], second.stderr


def test_so_do_those_that_come_during_the_stall(jobs):
    """The second comes when the first has marked the machine as lost."""
    send_signal(stalled := with_descendants(start_pool(jobs, 1).process.pid), signal.SIGSTOP)
    first = submit(jobs, 1, "drill --blocks 1,1,2")
    wait_until(lambda: "no machine" in first.stderr, lambda: first.stderr)
    second = submit(jobs, 2, "drill --blocks 1,1,2")
    wait_until(lambda: "the pool" in second.stderr, lambda: second.stderr)
    send_signal(stalled, signal.SIGCONT)
    assert [first.wait(), second.wait()] == [0, 0], first.stderr + second.stderr


def test_but_not_once_the_stalled_machines_have_been_killed(jobs):
    send_signal(stalled := with_descendants(start_pool(jobs, 1).process.pid), signal.SIGSTOP)
    client = submit(jobs, 1, "drill --blocks 1,1,2")
    wait_until(lambda: "no machine" in client.stderr, lambda: client.stderr)
    kill(stalled)
    assert "no machines left" in client.outcome(1)["reason"]
