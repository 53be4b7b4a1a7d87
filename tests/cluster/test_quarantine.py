"""One bad machine costs time, never the job."""

import re
import signal

import pytest
from harness import BLOCKWORK, blockwork, send_signal, wait_until
from probe import Probe

NAMES = ["ash", "birch", "cedar"]


def start_all(start_node, command, defects, names=NAMES):
    """`defects` gives some of the machines a PROBE_DEFECT."""
    return {name: start_node(name, ["env", f"PROBE_DEFECT={defects.get(name, '')}", *command], len(names))
            for name in names}


def check_answer(nodes, probe):
    assert {node.outcome().get("answer") for node in nodes.values()} - {None} == {probe.answer()}


def quarantined(status):
    return {entry["name"]: entry for entry in status["quarantined"]}


@pytest.mark.parametrize("bad", ["ash", "cedar"])  # the first to start is likely to coordinate
@pytest.mark.parametrize("defect, says", [
    ("crash-in-load", "crashed in round 0 (Illegal instruction)"),
    ("crash-in-send", "crashed in round 1 (Illegal instruction)"),
    ("throw-in-load", "Stale file handle"),
    ("throw-in-send", "Stale file handle"),
    ("bad-input-in-load", "Input/output error"),
    ("bad-input-in-send", "Input/output error"),
])
def test_a_machine_whose_callbacks_fail_is_quarantined_and_named(jobs, start_node, defect, says, bad):
    probe = Probe(jobs, 20)
    nodes = start_all(start_node, probe.command("--json"), {bad: defect})
    check_answer(nodes, probe)
    good = nodes["birch"]
    assert list(quarantined(good.status())) == [bad]
    assert says in quarantined(good.status())[bad]["reason"]
    for text in [good.stderr, blockwork("status", good.dir).stdout]:
        assert re.search(rf"{bad} is quarantined for 30 s: block \d+ .*{re.escape(says)}", text), text


@pytest.mark.long
def test_a_machine_that_cannot_read_may_first_show_it_in_a_recovery(jobs, start_node):
    probe = Probe(jobs, 20).set("hold")
    command = probe.command("--json --commit 1000")
    nodes = start_all(start_node, command, {})
    probe.wait_until_held()
    nodes["dogwood"] = start_node("dogwood", ["env", "PROBE_DEFECT=throw-in-load", *command])
    nodes["ash"].wait_for(lambda status: len(status["machines"]) == 4)
    nodes.pop("cedar").kill()
    nodes["ash"].wait_for(lambda status: "dogwood" in quarantined(status) or status["state"] == "failed")
    probe.clear("hold")
    check_answer(nodes, probe)


@pytest.mark.parametrize("machines", [1, 2, 5])
@pytest.mark.parametrize("where", ["load", "send"])
def test_input_that_is_bad_everywhere_gets_one_line_and_status_2(jobs, monkeypatch, machines, where):
    monkeypatch.setenv("PROBE_DEFECT", f"bad-input-in-{where}")
    job = Probe(jobs, 20).start("--processes 2 --machines", machines)
    assert job.outcome(exit_status=2)["reason"] == "cannot read the sea: Input/output error"
    said = [line for line in job.stderr.splitlines() if not re.search("running, round 0, no commit$", line)]
    assert len(said) == 1 and "cannot read the sea" in said[0]
    assert job.status()["quarantined"] == []


@pytest.mark.parametrize("mischief", ["throw", "crash"])
def test_a_block_is_blamed_only_after_a_second_machine(jobs, mischief):
    job = Probe(jobs, 10, mischief).start("--machines 4 --processes 1")
    assert "block 5" in job.outcome(exit_status=1)["reason"]
    assert any(note["event"] == "quarantine" and "block 5" in note["detail"] for note in job.events())
    assert job.status()["quarantined"] == []


def test_a_machine_that_cannot_read_at_start_up_is_named_until_it_can(jobs, start_node):
    probe = Probe(jobs, 20).set("hold")
    command = probe.command("--json")
    nodes = {name: start_node(name, command) for name in NAMES[:2]}
    nodes["ash"].wait_for(lambda status: status["coordinator"])
    without_input = [jobs.folder / "unmounted" if word == str(probe.input) else word for word in command]
    cedar = start_node("cedar", without_input)
    assert cedar.wait() == 2 and len(cedar.stderr.splitlines()) == 1
    reason = quarantined(nodes["ash"].status())["cedar"]["reason"]
    assert "could not start" in reason and "unmounted" in reason
    wait_until(lambda: "cedar is quarantined" in nodes["ash"].stderr, "word on the terminal")
    probe.wait_until_held()
    nodes["cedar"] = start_node("cedar", command)
    nodes["ash"].wait_for(lambda status: not status["quarantined"] and len(status["machines"]) == 3)
    probe.clear("hold")
    check_answer(nodes, probe)


def test_a_census_whose_input_no_machine_has_gets_one_line_on_each(jobs, start_node):
    nodes = [start_node(name, [BLOCKWORK, "census", "absent.nc", "-o", "catalog.csv"]) for name in NAMES]
    for node in nodes:
        assert node.wait() == 2 and len(node.stderr.splitlines()) == 1 and "absent.nc" in node.stderr


@pytest.mark.parametrize("victim", ["m0", "m2"])
def test_a_machine_that_keeps_losing_its_workers_stays_without_blocks_for_longer_each_time(jobs, victim):
    probe = Probe(jobs).set("slow")
    job = probe.start("--machines 3 --processes 2 --commit 100000")
    job.wait_for_round(2)
    lengths = []
    for _ in range(4):
        pids = job.machine(victim)["pids"]
        send_signal(pids[1:2], signal.SIGKILL)
        status = job.wait_for(lambda status: any(
            m["name"] == victim and m["alive"] and m["pids"] != pids for m in status["machines"]))
        lengths.append(quarantined(status).get(victim, {}).get("seconds"))
    assert lengths == [None, 10, 20, 40]
    wait_until(lambda: f"{victim} is quarantined for 40 s: it keeps losing its workers" in job.stderr,
               "word on the terminal")
    probe.clear("slow")
    outcome = job.outcome()
    assert outcome["answer"] == probe.answer()
    assert outcome["recoveries"] == 2  # after the second loss it had no blocks to lose


@pytest.mark.parametrize("where, step", [("load", 0), ("send", 1)])
@pytest.mark.long
def test_a_callback_that_hangs_is_shown_and_then_run_elsewhere(jobs, start_node, where, step):
    probe = Probe(jobs, 20)
    nodes = start_all(start_node, probe.command("--json"), {"cedar": f"hang-in-{where}"})
    ash = nodes["ash"]
    [shown] = ash.wait_for(lambda status: status["long_callbacks"])["long_callbacks"]
    assert (shown["machine"], shown["step"]) == ("cedar", step) and shown["block"] in range(8, 12)
    place = rf"block \d+ has been in {'step 1' if step else 'the load'} of round {step} on cedar"
    assert re.search(place, blockwork("status", ash.dir).stdout)
    check_answer(nodes, probe)
    assert re.search(place, ash.stderr)
    assert int(re.search(r"cedar is quarantined .* hung .* after (\d+) s", ash.stderr)[1]) >= 30


@pytest.mark.long
def test_a_block_that_is_slow_on_every_machine_finishes_and_the_first_is_cleared(jobs):
    probe = Probe(jobs, 20).set("hold")
    job = probe.start("--machines 3 --processes 1")
    job.wait_for(lambda status: list(quarantined(status)) == ["m1"])
    [shown] = job.wait_for(lambda status: not status["quarantined"])["long_callbacks"]
    assert shown["block"] == 5 and shown["machine"] != "m1" and shown["seconds"] >= 30
    probe.clear("hold")
    outcome = job.outcome()
    assert (outcome["answer"], outcome["recoveries"]) == (probe.answer(), 1)


@pytest.mark.long
def test_a_step_that_is_slow_for_all_machines_moves_nothing(jobs, monkeypatch):
    monkeypatch.setenv("PROBE_DEFECT", "crawl-in-load")
    probe = Probe(jobs, 20)
    outcome = probe.start("--machines 3 --processes 1").outcome()
    assert (outcome["answer"], outcome["recoveries"]) == (probe.answer(), 0)
