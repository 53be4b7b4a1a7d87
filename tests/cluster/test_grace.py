"""A job that is told to stop ends within its grace in every phase, and says how to go on."""

import fcntl
import os
import re
import signal
import time
from pathlib import Path

import pytest
from harness import BLOCKWORK, wait_until, words
from pools import start_pool, submit
from probe import Probe
from test_limits import SLACK_SECONDS

CENSUS = "census --synthetic 200000,2,128,192 --window 1 --smooth 400 -o s3://bucket/eddies.parquet --json --commit 5"


def silence(s3, launcher):
    launcher.wait_for_commit()
    s3.faults(hang=1, stall_s=300)
    return time.monotonic()


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_job_on_one_host_ends_in_time_though_its_outputs_bucket_is_silent(jobs, s3, number):
    job = jobs.start(CENSUS, "--machines 2 --processes 1 --grace 2")
    began = silence(s3, job)
    job.process.send_signal(number)
    assert f"blockwork resume {job.dir}" in job.outcome(exit_status=1)["reason"]
    assert time.monotonic() - began < 2 + SLACK_SECONDS


def test_nodes_end_in_time_though_their_outputs_bucket_is_silent(start_node, s3):
    nodes = [start_node(name, words(BLOCKWORK, CENSUS, "--grace 3"), machines=2, processes=1) for name in "ab"]
    began = silence(s3, nodes[0])
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        node.wait()
        assert "continue with: " in node.stderr or "has left the job" in node.stderr, node.stderr
    assert time.monotonic() - began < 3 + SLACK_SECONDS


def test_sigusr1_to_every_process_saves_as_sigterm_does(jobs):
    job = jobs.start("drill --machines 2 --processes 1 --rounds 1000000000 --commit 100000000")
    job.wait_for_round(2)
    os.killpg(job.process.pid, signal.SIGUSR1)
    assert job.wait() == 1 and "after saving; continue with: " in job.stderr, job.stderr
    assert job.status()["committed_round"] >= 2


@pytest.mark.long
def test_a_pool_gives_its_machines_the_grace_of_their_job(jobs):
    pool, probe = start_pool(jobs, 2), Probe(jobs, 10).set("hold")
    program, *arguments = probe.command("--commit 100000 --grace 30")
    client = submit(jobs, 1, *arguments, program=program)
    probe.wait_until_held()
    began = time.monotonic()
    pool.process.terminate()
    assert pool.wait() == 0 and time.monotonic() - began > 26
    assert "continue with: " in (client.dir / "logs/m0.err").read_text()


def is_at_its_last_message(pid):
    """It is blocked in writing that, or has given up its handler of SIGTERM on the way there."""
    caught = re.search(r"SigCgt:\s*(\w+)", Path(f"/proc/{pid}/status").read_text())[1]
    return not int(caught, 16) >> (signal.SIGTERM - 1) & 1 or "pipe_w" in Path(f"/proc/{pid}/wchan").read_text()


def test_a_second_sigterm_does_not_kill_a_census_that_has_stopped_waiting_for_the_ledger(jobs, start_node):
    """Its standard error is a full pipe, which holds it just before its last message."""
    first = start_node("a", words(BLOCKWORK, "census --synthetic 2,1,64,96 -o eddies.csv"), machines=1, processes=1)
    first.wait()
    max(jobs.folder.glob("ledger/record-????????")).write_bytes(b"")
    os.mkfifo(jobs.folder / "pipe")
    with open(os.open(jobs.folder / "pipe", os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        node = jobs.spawn(["sh", "-c", 'exec "$@" 2> pipe', "sh", BLOCKWORK, "resume", first.dir], first.dir)
        wait_until(lambda: b"waiting for it\n" in (pipe.read() or b""), "a complaint")
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        node.process.terminate()
        wait_until(lambda: is_at_its_last_message(node.process.pid), "its last message")
        node.process.terminate()
        pipe.read()
        assert node.wait() == 1
