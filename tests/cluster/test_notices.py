"""Machines that get SIGTERM hand over their part and leave, and their disks go with them."""

import shutil
import signal

import pytest
from harness import BLOCKWORK, blockwork, send_signal, wait_until, words
from probe import Probe

NAMES = ["ash", "birch", "cedar", "dogwood", "elm"]


def start(start_node, command, count):
    nodes = {name: start_node(name, command, machines=count, processes=1) for name in NAMES[:count]}
    nodes["ash"].wait_for(lambda status: status["round"] > 1 and len(status["machines"]) == count)
    return nodes


def take_away(nodes, names):
    leavers = [nodes.pop(name) for name in names]
    for node in leavers:
        node.process.terminate()
    for node in leavers:
        assert set(outcome := node.outcome()) == {"state", "seconds"} and outcome["state"] == "left"
        node.check_nothing_crashed()
        shutil.rmtree(node.dir)


def gated(jobs, options):
    return words(BLOCKWORK.parent / "gated_job", jobs.folder / "gate", "--json --failure-timeout 10", options)


def finish(jobs, nodes):
    (jobs.folder / "gate").touch()
    (outcome,) = [outcome for node in nodes if "iterations" in (outcome := node.outcome())]
    return outcome


@pytest.mark.parametrize("staying, commit", [(2, "5"), (1, "100000000")])
def test_all_but_a_few_leave_with_the_coordinator_and_nothing_is_done_again(jobs, start_node, staying, commit):
    nodes = start(start_node, gated(jobs, f"--commit {commit}"), 5)
    coordinator = nodes["ash"].status()["coordinator"]
    leavers = sorted(NAMES, key=lambda name: name == coordinator)[staying:]
    take_away(nodes, leavers)
    status = next(iter(nodes.values())).status()
    assert {one["name"] for one in status["machines"] if one.get("left")} == set(leavers)
    assert status["coordinator"] in nodes and status["committed_round"] > 1
    assert finish(jobs, nodes.values())["recoveries"] == 0


def test_what_was_handed_over_survives_a_death(jobs, start_node):
    nodes = start(start_node, gated(jobs, "--commit 100000000"), 4)
    take_away(nodes, ["ash", "cedar"])
    nodes.pop("birch").kill()
    assert finish(jobs, nodes.values())["iterations"] > 1


def test_if_all_get_notice_they_save_all_and_none_says_that_the_job_goes_on(jobs, start_node):
    nodes = start(start_node, gated(jobs, "--commit 100000000"), 3)
    finished = nodes["ash"].status()["round"]
    for node in nodes.values():
        node.process.terminate()
    for node in nodes.values():
        assert "after saving; continue with: " in node.outcome(exit_status=1)["reason"]
    assert nodes["ash"].status()["committed_round"] >= finished
    assert finish(jobs, [jobs.resume(node) for node in nodes.values()])["iterations"] > 1


def test_ctrl_c_on_one_machine_is_no_notice(jobs, start_node):
    nodes = start(start_node, gated(jobs, "--commit 5"), 3)
    (node := nodes.pop("birch")).process.send_signal(signal.SIGINT)
    assert "continue with: " in node.outcome(exit_status=1)["reason"]
    finish(jobs, nodes.values())


def test_a_round_that_outlasts_the_grace_is_given_up(jobs, start_node):
    probe = Probe(jobs, 20).set("hold").set("slow")
    nodes = {name: start_node(name, probe.command("--json --grace 8"), processes=1) for name in NAMES[:3]}
    probe.wait_until_held()
    (stuck,) = [name for name in nodes if 5 in probe.blocks_that_ran_on(name)]
    take_away(nodes, [stuck])
    probe.clear("slow")
    probe.clear("hold")
    assert {node.outcome().get("answer") for node in nodes.values()} == {None, probe.answer()}


def test_local_machines_leave_too(jobs):
    job = jobs.start(jobs.folder / "gate", "--machines 4 --processes 1 --failure-timeout 10",
                     program=BLOCKWORK.parent / "gated_job")
    job.wait_for_round(2)
    leavers = [job.machine(name) for name in ["m0", "m2"]]
    send_signal([machine["pids"][0] for machine in leavers], signal.SIGTERM)
    for machine in leavers:
        wait_until(lambda: not set(machine["pids"]) & set(job.processes()), "it to leave")
        shutil.rmtree(machine["store"])
    assert finish(jobs, [job])["recoveries"] == 0 and "m2 has left" in job.stderr


@pytest.mark.parametrize("grace", ["soon", "-1", "nan", "1e9"])
def test_a_bad_grace_is_refused(tmp_path, grace):
    done = blockwork(f"drill --grace={grace}", cwd=tmp_path)
    assert done.returncode == 2 and "--grace must be" in done.stderr
