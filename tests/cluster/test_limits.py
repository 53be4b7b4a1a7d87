"""The limits that the documents give: of memory, and of waits.

No wait may be shorter than they say. That it is not much longer is a matter of speed, and so is asserted only with
BLOCKWORK_TIMED=1, which tests/soak/audit.sh sets.
"""

import os
import shutil
import signal
import sys
import time

import pytest
from harness import BLOCKWORK, drill_answer, wait_until, words
from probe import Probe
from shim import FOR_EVER

IS_TIMED = "BLOCKWORK_TIMED" in os.environ
SLACK_SECONDS = 2 if IS_TIMED else float("inf")
CHATTY = "--blocks 1,1,2 --rounds 400 --merge-every 400 --ghost-bytes 1048576"  # each block sends 400 MB
TWO_WORKERS = "--machines 2 --processes 1 --commit 100000"
PEAK_KB = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
"""


def test_a_worker_keeps_no_more_for_replay_than_it_may(jobs):
    def peak_mb(option):
        job = jobs.spawn([sys.executable, "-c", PEAK_KB, BLOCKWORK, *words("drill", CHATTY, TWO_WORKERS, option)], "")
        assert job.wait() == 0, job.stderr
        return int(job.stdout) / 1024

    assert peak_mb("--replay-log 0") < 64
    assert 100 < peak_mb("--replay-log 100") < 164
    assert peak_mb("") < 256 + 64


@pytest.mark.parametrize("log_mb, path", [(40, "rollback"), (60, "replay")])
def test_a_death_is_replayed_only_if_the_log_held_all_that_was_sent(jobs, log_mb, path):
    drill = CHATTY.replace("400", "55")
    job = jobs.start("drill", drill, TWO_WORKERS, "--kill m1@50 --replay-log", log_mb)
    assert job.outcome()["answer"] == drill_answer(drill)
    assert [note["event"] for note in job.events() if note["event"] in ["replay", "rollback"]][-1] == path


@pytest.mark.parametrize("load", ["census"], indirect=True)
@pytest.mark.parametrize("falls_silent, seconds", [(True, 2), (False, 10)], ids=["silent", "stuck"])
def test_the_second_holder_writes_the_output_when_its_time_has_come(cluster, load, falls_silent, seconds):
    cluster.build(load).start().wait_for_commit()
    for machine in cluster:
        machine.shim.slow_syncs(FOR_EVER, ".part")
    cluster.release()
    first = wait_until(lambda: next((m for m in cluster if m.shim.syncs_delayed), None), "a temporary file")
    if falls_silent:
        first.signal(signal.SIGSTOP)
    others = [machine for machine in cluster if machine is not first]
    wait_until(lambda: any(machine.shim.syncs_delayed for machine in others), "a second temporary file")
    waited = time.time() - min(note["time"] for note in cluster.events("ended"))
    # On a busy host, one that is stuck may seem to be silent.
    assert (seconds if IS_TIMED else 2) <= waited < seconds + SLACK_SECONDS
    for machine in others:
        machine.shim.slow_syncs(0)
    assert len(cluster.answers(others)) == 1


def test_a_signal_ends_a_job_that_cannot_commit_within_20_seconds(jobs):
    probe = Probe(jobs, 10).set("hold")
    job = probe.start("--machines 3 --processes 2 --commit 100000")
    probe.wait_until_held()
    began = time.monotonic()
    job.process.terminate()
    assert f"blockwork resume {job.dir}" in job.outcome(exit_status=1)["reason"]
    assert 18 <= time.monotonic() - began < 18 + SLACK_SECONDS  # the last 2 s are for leaving
    probe.clear("hold")
    assert jobs.resume(job).outcome()["answer"] == probe.answer()


@pytest.mark.long
def test_a_signal_ends_a_job_in_time_though_its_slow_store_hangs(jobs, s3):
    probe = Probe(jobs, 5).set("hold")
    job = probe.start("--machines 2 --processes 1 --failure-timeout 10 --ledger s3://bucket/ledgers")
    probe.wait_until_held()
    s3.faults(latency_ms=4000)
    answered = []
    # By then the launcher has measured the round trip, and waits half a minute for each read.
    wait_until(lambda: answered.append(s3.faults().get("status_200", 0)) or sum(answered) >= 30, "slow answers")
    s3.faults(hang=1, stall_s=300)
    began = time.monotonic()
    job.process.terminate()
    assert f"blockwork resume {job.dir}" in job.outcome(exit_status=1)["reason"]
    assert time.monotonic() - began < 18 + SLACK_SECONDS


def test_a_read_only_disk_is_refused_and_its_copy_on_another_serves(cluster, drill):
    m0, m1, m2 = cluster.build(drill).start()
    cluster.wait_for_commit()
    for machine in cluster:
        machine.kill()
    m1.host.run("mount -o remount,ro", cluster.network.mount_point)
    m1.start()
    assert m1.node.wait() > 0 and "Read-only" in m1.node.stderr, m1.node.stderr
    shutil.rmtree(m2.dir)
    shutil.copytree(m1.dir, m2.dir, symlinks=True)
    m2.name = m1.name
    m0.start()
    m2.start()
    cluster.finish(without=[m1])
