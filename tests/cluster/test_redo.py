"""`--on-loss redo`: a job that has lost every holder of something computes that again, with nobody to tell it to."""

import resource
import signal

import pytest
from harness import send_signal, wait_until
from outputs import Writing, leftovers
from probe import Probe
from test_output import givers_of, temporaries_in, writer_of
from test_stripes import MACHINES, end_unpublished

pytestmark = pytest.mark.long  # each waits out the job's 20 s


def stop(machines):
    send_signal([pid for machine in machines for pid in machine.node.processes()], signal.SIGSTOP)


def holders_of_a_stripe(cluster):
    return [cluster.machines[note["by"]] for note in cluster.events("stripe") if note["detail"].endswith(" 1")]


def wait_for_redo(cluster, holders):
    status = cluster.wait_for(lambda status: status["missing_blocks"])
    assert status["missing_held_by"] == [machine.name for machine in holders] and status["redo_in_seconds"] > 0
    cluster.lineages_allowed = 1
    assert cluster.wait_for(lambda status: status["lineage"] == 1)["committed_round"] is None
    return status["committed_round"]


def test_a_lost_stripe_is_made_again_and_its_holders_wake_to_find_it_overtaken(cluster, monkeypatch):
    """The callbacks roll dice, so the rows that the writer has in its draft are not those of the answer."""
    monkeypatch.setenv("BLOCKWORK_STRIPE_ALL", "1")
    writer = writer_of(cluster.build(Writing(cells=(40, 21, 30), rows=2_000, flaw="dice"), MACHINES).start())
    wait_until(lambda: cluster.wait_for_commit()["committed_round"] > 8 and temporaries_in(writer.home), "rows")
    stop(holders := holders_of_a_stripe(cluster))
    lost = wait_for_redo(cluster, holders)
    cluster.wait_for(lambda status: (status["committed_round"] or 0) >= lost, advance=True)
    for machine in holders:
        machine.signal(signal.SIGCONT)
    assert givers_of(cluster) == [writer] and any(machine.node.has_gone_back() for machine in cluster)
    assert "it computes them again" in writer.node.stderr and "has given up its commit" in writer.node.stderr


def test_holders_that_return_before_they_are_overtaken_bring_their_commit_back(cluster, jobs):
    """Workers store the pieces beside the output, where those of both lineages then lie together."""
    load = Writing(jobs.folder / "table.csv", jobs.folder / "field.zarr", cells=(60, 21, 30), flaw="dice")
    m0, *holders = cluster.build(load).on_nfs().start()
    cluster.wait_for(lambda status: (status["committed_round"] or 0) > 60, advance=True)
    stop(holders)
    (slow := jobs.folder / "table.csv.slow").touch()  # one machine needs so few sends that they cannot pace it
    lost = wait_for_redo(cluster, holders)
    cluster.wait_for(lambda status: 2 < status["round"] < lost, advance=True)
    cluster.lineages_allowed = 2
    for machine in holders:
        machine.signal(signal.SIGCONT)
    assert cluster.wait_for(lambda status: status["lineage"] == 2)["committed_round"] >= lost
    slow.unlink()
    assert len(givers_of(cluster)) == 1 and leftovers(jobs.folder) == []


def test_input_that_cannot_be_read_again_is_waited_for(jobs, start_node):
    probe = Probe(jobs, 20, "one-off").set("repaired").set("hold")
    first, *others = (start_node(name, probe.command("--json"), more=["--lasting-copy none"]) for name in "abc")
    first.wait_for(lambda status: status["committed_round"] is not None)
    stopped = [pid for node in others for pid in node.processes()]
    send_signal(stopped, signal.SIGSTOP)
    assert "redo_in_seconds" not in first.wait_for(lambda status: status["missing_blocks"])
    probe.clear("hold")
    send_signal(stopped, signal.SIGCONT)
    assert probe.answer() in [node.outcome().get("answer") for node in [first, *others]]


@pytest.mark.parametrize("lost", ["the result", "a stripe"])
def test_what_is_lost_between_the_end_and_the_publication_is_made_again(cluster, monkeypatch, lost):
    monkeypatch.setenv("BLOCKWORK_STRIPE_ALL", "1")
    end_unpublished(cluster.build(Writing(flaw="dice"), MACHINES, "--commit 100000"))
    keepers = {note["by"] for note in cluster.events("stripe")}
    victims = holders_of_a_stripe(cluster) if lost == "a stripe" else [m for m in cluster if m.name not in keepers]
    for machine in victims:
        machine.kill()
    left = [machine for machine in cluster if machine not in victims]
    send_signal([machine.node.process.pid for machine in left], signal.SIGCONT)
    (giver,) = cluster.answers(left)
    assert "are gone; running the job again" in giver.node.stderr


def test_a_result_that_its_holders_cannot_write_is_not_computed_again(cluster):
    load = Writing("table.nc", "-", cells=(6, 6, 8), rows=20_000)
    writer_of(cluster.build(load).start())
    for machine in cluster:
        resource.prlimit(machine.node.process.pid, resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    cluster.release()
    for machine in cluster:
        assert machine.node.wait() == 1 and "running the job again" not in machine.node.stderr
    assert any("see there why it has failed" in machine.node.stderr for machine in cluster)
