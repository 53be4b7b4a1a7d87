"""An output whose pieces are spread over the machines in stripes, and which its writer only passes on."""

import re
import resource
import shutil
import signal

import pytest
from harness import send_signal, wait_until
from outputs import Writing, leftovers
from shim import FOR_EVER
from test_output import givers_of, run, temporaries_in, writer_of

MACHINES = 6  # two keep the main log, and two each of the two stripes


@pytest.fixture(autouse=True)
def stripe_every_piece(monkeypatch):
    monkeypatch.setenv("BLOCKWORK_STRIPE_ALL", "1")


def stored_bytes(machine):
    return sum(pack.stat().st_size for pack in machine.store.glob("pack-*"))


def end_unpublished(cluster):
    """Runs the job to its end, while the launchers are stopped. Returns the writer."""
    writer = writer_of(cluster.start())
    send_signal([machine.node.process.pid for machine in cluster], signal.SIGSTOP)
    cluster.release()
    cluster.wait_for(lambda status: status["state"] == "done")
    return writer


def test_no_machine_stores_the_whole_output(cluster):
    load = Writing(field="-", rows=20_000)
    load.commits = ""
    (writer,) = givers_of(cluster.build(load, MACHINES).start())
    stored = {machine: stored_bytes(machine) for machine in cluster}
    whole = sum(stored.values()) / 3  # at least: each piece is on two machines, and perhaps on its maker
    assert stored[writer] < whole / 2 and max(stored.values()) < whole


@pytest.mark.parametrize("victim", ["m0", "m2"])
def test_local_machines_write_it_through_a_death(jobs, victim):
    run(jobs, Writing(flaw="dice"), f"--machines {MACHINES} --processes 1 --commit 2 --kill {victim}@9")


def test_the_writer_prints_while_the_job_runs_and_goes_on_under_a_new_coordinator(cluster):
    writer = writer_of(cluster.build(Writing(field="-", cells=(40, 21, 30)), MACHINES).start())
    wait_until(lambda: cluster.wait_for_commit() and temporaries_in(writer.home), "rows in the draft")
    with temporaries_in(writer.home)[0].open("rb") as draft:
        cluster.coordinator().lose_power()
        assert givers_of(cluster) == [writer]
        assert draft.read() == (writer.home / "table.csv").read_bytes()


def test_machines_that_are_lost_one_by_one_with_their_disks_take_no_committed_piece(cluster):
    cluster.build(Writing(cells=(40, 21, 30), flaw="dice"), MACHINES).start()
    for machine in list(cluster)[2:]:
        cluster.wait_for_commit()
        cluster.wait_for_commit()
        machine.kill()
    assert len(givers_of(cluster)) == 1


def test_another_holder_fetches_it_all_after_the_end_if_the_writer_has_no_room(cluster):
    load = Writing("table.nc", "-", cells=(6, 6, 8), rows=20_000)
    writer = writer_of(cluster.build(load, MACHINES).start())
    resource.prlimit(writer.node.process.pid, resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    cluster.finish(without=[writer])
    assert writer.node.wait() == 1 and load.is_absent(writer.home)


@pytest.mark.parametrize("fault", ["stops", "loses its store"])
def test_the_writer_goes_around_a_holder_that_fails_after_the_end(cluster, fault):
    end_unpublished(cluster.build(Writing(field="-", rows=20_000), MACHINES))
    victim = max(cluster, key=stored_bytes)
    victim.signal(signal.SIGSTOP) if fault == "stops" else shutil.rmtree(victim.store)
    others = [machine for machine in cluster if machine is not victim]
    send_signal([machine.node.process.pid for machine in others], signal.SIGCONT)
    assert len(cluster.answers(others)) == 1


def test_a_writer_that_stalls_as_it_publishes_is_replaced(cluster, jobs):
    writer = writer_of(cluster.build(Writing(jobs.folder / "table.csv", "-", flaw="dice"), MACHINES).start())
    writer.shim.slow_syncs(FOR_EVER, ".part")
    cluster.release()
    cluster.wait_for(lambda status: status["state"] == "done")
    writer.signal(signal.SIGSTOP)
    (giver,) = cluster.answers([machine for machine in cluster if machine is not writer])
    writer.shim.slow_syncs(0)
    writer.signal(signal.SIGCONT)
    assert not cluster.answers([writer])
    assert cluster.answers([giver]) and leftovers(jobs.folder) == []


def test_a_resume_fetches_it_from_the_machines_that_are_left(cluster):
    writer = end_unpublished(cluster.build(Writing(field="-", rows=20_000), MACHINES))
    lost = max(cluster, key=stored_bytes)
    for machine in cluster:
        machine.kill()
    left = [machine for machine in cluster if machine is not lost]
    for _ in ["unpublished", "published, and then deleted"]:
        for machine in left:
            (machine.home / "table.csv").unlink(missing_ok=True)
            machine.resume()
        assert writer in cluster.answers(left)


@pytest.mark.long
def test_a_resume_without_the_holders_of_a_stripe_names_them_and_loses_nothing(cluster):
    load = Writing(field="-")
    writer = end_unpublished(cluster.build(load, MACHINES, "--on-loss wait"))
    for machine in cluster:
        machine.kill()
    writer.resume()
    assert writer.node.wait() == 1 and load.is_absent(writer.home)
    assert "a part of its output has not come from m" in writer.node.stderr
    for machine in cluster:
        machine.resume()
    assert len(cluster.answers(cluster)) == 1


def test_a_job_that_has_lost_both_holders_of_a_stripe_pauses_until_one_returns(cluster):
    load = Writing(field="-", cells=(24, 21, 30), rows=5_000)
    writer = writer_of(cluster.build(load, MACHINES, "--on-loss wait").start())
    wait_until(lambda: cluster.wait_for_commit()["committed_round"] > 8 and temporaries_in(writer.home), "rows")
    holders = [cluster.machines[note["by"]] for note in cluster.events("stripe") if note["detail"].endswith(" 1")]
    send_signal([pid for machine in holders for pid in machine.node.processes()], signal.SIGSTOP)
    for machine in holders:
        machine.kill()
    status = cluster.wait_for(lambda status: status["missing_blocks"])
    assert status["missing_blocks"] == [[0, 11]]
    assert status["missing_held_by"] == [machine.name for machine in holders]
    holders[1].start()
    assert len(givers_of(cluster)) == 1


def test_it_is_written_though_the_range_of_ports_has_none_to_spare(jobs, start_node):
    load = Writing(field="-")
    nodes = [start_node(name, [*load.command, "--json"], machines=4, more=["--ports 18700:18702"]) for name in "abcd"]
    assert sum(load.check(node.outcome(), jobs.folder) for node in nodes) == 1


def test_it_is_written_again_by_a_holder_of_a_stripe_that_has_a_single_port(jobs, start_node):
    load = Writing(field="-")
    for _ in ["new", "published, and then deleted"]:
        (jobs.folder / "table.csv").unlink(missing_ok=True)
        nodes = [start_node(name, [*load.command, "--json"], machines=2, processes=1, port=18710,
                            more=["--ports 18711:18711"]) for name in "ab"]
        assert any([load.check(node.outcome(), jobs.folder) for node in nodes])


def test_it_is_written_again_by_a_holder_that_is_not_a_peer(jobs, start_node):
    load = Writing(field="-")

    def start(names, peers):
        more = ["--peers", ",".join(f"127.0.0.{2 + 'abcdef'.index(name)}:18720" for name in peers)]
        return {name: start_node(name, [*load.command, "--json"], MACHINES, more=more) for name in names}

    nodes = start("abcdef", peers="a")
    onlooker, *_ = [node for node in nodes.values() if not load.check(node.outcome(), jobs.folder)]
    holders = re.search(r"the same command on (\w) or (\w) writes", onlooker.stderr).groups()
    (jobs.folder / "table.csv").unlink()
    nodes = start("abcdef", peers=[name for name in nodes if name not in holders])
    assert any([load.check(node.outcome(), jobs.folder) for node in nodes.values()])


def test_it_is_written_again_by_a_holder_that_starts_after_the_others(cluster):
    (writer,) = givers_of(cluster.build(Writing(field="-"), MACHINES).start())
    (writer.home / "table.csv").unlink()
    others = [machine for machine in cluster if machine is not writer]
    for machine in others:
        machine.resume()
    # Each says this just before it leaves. One that stayed for the writer would have to say it before it waits.
    wait_until(lambda: all("the output is written on" in machine.node.stderr or machine.node.process.poll() is not None
                           for machine in others), "the others to find the output published")
    writer.resume()
    wait_until(lambda: writer.node.process.poll() is not None or "must come from" in writer.node.stderr, "the writer")
    assert "must come from" not in writer.node.stderr
    assert cluster.answers([writer]) == [writer]


def test_the_others_wait_for_a_late_writer_only_until_it_has_come_and_do_so_at_each_resume(cluster):
    (writer,) = givers_of(cluster.build(Writing(field="-"), MACHINES).start())
    holders = {cluster.machines[note["by"]] for note in cluster.events("stripe")} - {writer}
    writer.resume()
    assert cluster.answers([writer]) == [writer]
    for machine in holders:
        machine.resume()
    assert all(machine.node.wait() == 0 and "waiting a little" not in machine.node.stderr for machine in holders)

    (writer.home / "table.csv").unlink()
    for machine in holders:
        machine.resume()
    wait_until(lambda: all("waiting a little" in machine.node.stderr or machine.node.process.poll() is not None
                           for machine in holders), "the others to wait or leave")
    writer.resume()
    assert writer in cluster.answers([writer, *holders])


def test_a_holder_that_returns_alone_says_where_the_output_is(cluster, monkeypatch):
    monkeypatch.setenv("BLOCKWORK_STRIPE_ALL", "1")
    (writer,) = givers_of(cluster.build(Writing(field="-"), 6).start())
    others = [machine for machine in cluster if machine is not writer]
    names = re.search(r"the same command on (.*) writes", "".join(one.node.stderr for one in others))[1]
    holder = next(machine for machine in others if machine.name in names)
    holder.resume()
    wait_until(lambda: holder.has_ended() or "must come from" in holder.node.stderr, "the holder to end or to wait")
    assert f"the output is written on {writer.name}" in holder.node.stderr, holder.node.stderr
