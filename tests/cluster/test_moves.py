"""Blocks move while the job runs, when the load is uneven. Each job crawls until they have."""

from harness import wait_until
from probe import BLOCKS, Probe


def finish(probe, *launchers):
    probe.clear("slow")
    outcomes = [launcher.outcome() for launcher in launchers]
    outcome, = (outcome for outcome in outcomes if "answer" in outcome)
    return outcome


def check_answer(probe, *launchers):
    outcome = finish(probe, *launchers)
    assert outcome["answer"] == probe.answer()
    assert outcome["blocks_moved"] > 0 and outcome["recoveries"] == 0


def events_named(name, nodes):
    return [note for node in nodes for note in node.events() if note["event"] == name]


def test_hot_blocks_that_share_a_worker_are_parted(jobs):
    probe = Probe(jobs, mischief="hot").set("slow")
    job = probe.start("--machines 3 --processes 2")
    status = job.wait_for(lambda status: status["blocks_moved"] > 0)
    assert status["blocks_moved"] == 1
    check_answer(probe, job)


def test_an_even_load_stays_where_it_is(jobs):
    probe = Probe(jobs).set("slow")
    job = probe.start("--machines 3 --processes 2")
    assert job.wait_for_round(50)["blocks_moved"] == 0


def test_a_machine_that_joins_late_takes_a_share(jobs, start_node):
    probe = Probe(jobs).set("slow")
    nodes = [start_node(name, probe.command("--json"), machines=2) for name in ["ash", "birch"]]
    nodes[0].wait_for_round(2)
    nodes.append(start_node("cedar", probe.command("--json"), machines=2))
    wait_until(lambda: len(probe.blocks_that_ran_on("cedar")) >= BLOCKS // 4, "cedar to take a share")
    check_answer(probe, *nodes)


def test_a_machine_that_is_four_times_slower_sheds_blocks(jobs, start_node):
    probe = Probe(jobs).set("slow")
    nodes = [start_node(name, probe.command("--json")) for name in ["ash", "birch", "snail"]]
    ran_on = probe.blocks_that_ran_on
    wait_until(lambda: ran_on("snail") & (ran_on("ash") | ran_on("birch")), "a block to change machines")
    check_answer(probe, *nodes)
    assert len(ran_on("snail")) == BLOCKS // 3, "the slow machine was given more"


def test_a_starved_machine_sheds_its_blocks_without_waiting_for_a_commit(jobs, start_node):
    probe = Probe(jobs, mischief="spin").set("slow")
    names = ["ash", "birch", "cedar", "snail"]
    nodes = [start_node(name, probe.command("--json --commit 100000"), machines=4) for name in names]
    status = nodes[0].wait_for(lambda status: status["blocks_moved"] > 0)
    assert (status["blocks_moved"], status["commits"], status["quarantined"]) == (BLOCKS // 4, 0, [])
    check_answer(probe, *nodes)
    assert [note["detail"].split()[0] for note in events_named("move-by-replay", nodes)] == ["snail"]


def test_a_machine_whose_blocks_wait_is_not_evicted(jobs, start_node):
    """They might wait as long anywhere, so they move only at a commit, of which there is none here."""
    probe = Probe(jobs).set("slow")
    names = ["ash", "birch", "cedar", "snail"]
    nodes = [start_node(name, probe.command("--json --commit 100000"), machines=4) for name in names]
    assert nodes[0].wait_for_round(15)["blocks_moved"] == 0
    outcome = finish(probe, *nodes)
    assert (outcome["answer"], outcome["recoveries"]) == (probe.answer(), 0)
    assert events_named("move-by-replay", nodes) == []
