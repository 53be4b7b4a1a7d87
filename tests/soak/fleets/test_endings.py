"""No status 0 stands for an answer that is absent or withdrawn."""

import os
import signal
import sys

import pandas as pd
import pytest
import test_slurm
from fleets import Fleets
from harness import BLOCKWORK, process_table, send_signal, wait_until
from loads import Drill
from shim import FOR_EVER

slurm = test_slurm.slurm

SCRIPT = """
import os, pathlib, time
import blockwork as bw

def wait_at(name):
    pathlib.Path(f"{name}-reached").touch()
    while os.path.exists(name):
        time.sleep(0.02)

def job_of(load):
    job = bw.Job(cells=6, blocks=6)
    job.self_contained()
    job.load(load, rereadable=True)
    return job

job = job_of(lambda: [int.from_bytes(os.urandom(3), "big")])
job.write_table(bw.Table("dice.csv", {"roll": "i8"}), lambda state: {"roll": state})
total = job.merge(lambda state: state[0], lambda one, other: one + other)
rolled = job.run(lambda result: wait_at("finish")).get(total)

job = job_of(lambda: [rolled])
seen = job.merge(lambda state: wait_at("second") or state[0], max)
print("sums", rolled, job.run().get(seen))
"""


@pytest.mark.parametrize("wakes", ["in the next job", "after the end"])
def test_a_script_goes_on_with_the_result_that_was_published(jobs, wakes):
    load = Drill(jobs.folder)
    load.command = [sys.executable, "script.py"]
    fleets = Fleets(jobs, load, node_options=f"--jobs-dir {jobs.folder / 'jobs'}")
    (fleets.home / "script.py").write_text(SCRIPT)
    for name in "finish", "second":
        (fleets.home / name).touch()
    fleets.shim.allow(FOR_EVER)
    fleets.start(2)
    wait_until((fleets.home / "finish-reached").exists, lambda: fleets.nodes[0].stderr)
    old = fleets.stall()
    withdrawn = pd.read_csv(fleets.home / "dice.csv").roll.sum()
    for node in old:
        node.dir.rename(f"{node.dir}-unseen")
    (fleets.home / "finish").unlink()
    for copy in fleets.ledger.glob("lasting-*/*"):
        copy.unlink()  # so that the dice are rolled again
    fleets.start(2)
    assert [node.wait() for node in fleets.nodes] == [1, 1], "an old holder may still wake in `finish`"
    fleets.nodes = [jobs.resume(node) for node in fleets.nodes]
    wait_until((fleets.home / "second-reached").exists, lambda: fleets.nodes[0].stderr)
    if wakes == "after the end":
        (fleets.home / "second").unlink()
        assert [node.wait() for node in fleets.nodes] == [0, 0]
    for node in old:
        os.rename(f"{node.dir}-unseen", node.dir)
        send_signal(node.processes(), signal.SIGCONT)
    wait_until(lambda: any(node.process.poll() is not None for node in old), lambda: [node.stderr for node in old])
    (fleets.home / "second").unlink(missing_ok=True)
    print([(node.wait(), node.stderr[-300:]) for node in old + fleets.nodes])
    total = pd.read_csv(fleets.home / "dice.csv").roll.sum()
    printed = [line for node in old + fleets.nodes for line in node.stdout.splitlines() if line.startswith("sums")]
    assert total != withdrawn and printed == [f"sums {total} {total}"]


def test_the_last_of_machines_that_leave_one_by_one_fails(jobs):
    load = Drill(jobs.folder)
    load.command = [BLOCKWORK.parent / "gated_job", jobs.folder / "gate"]
    fleets = Fleets(jobs, load).start(4)
    fleets.commit()
    fleets.shim.allow(FOR_EVER)
    assert [node.process.terminate() or node.wait() for node in fleets.nodes] == [0, 0, 0, 1]
    status = fleets.nodes[-1].status()
    assert status["lasting_round"] == status["committed_round"]


def test_slurm_fails_if_its_machines_leave_one_by_one(slurm):
    batch = slurm.submit(test_slurm.SCRIPT, *test_slurm.gated_job(slurm), "--failure-timeout 10")
    for machine in test_slurm.wait_for(batch, lambda status: status["round"] > 10)["machines"]:
        launcher = next(parent for pid, parent, _ in process_table() if pid == machine["pids"][0])
        os.kill(launcher, signal.SIGTERM)
        wait_until(lambda: launcher not in slurm.processes(), "the machine to leave")
    assert batch.wait() == "FAILED" and "iterations" not in batch.output("out")
