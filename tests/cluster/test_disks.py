"""Separate machines whose disks are old, empty, corrupt, full or slow; and the pause."""

import random
import shutil
import signal

import disks
import pytest
from cluster import Cluster, alive
from harness import wait_until
from outputs import Writing
from shim import FOR_EVER


def lose_all_but(cluster, survivor):
    """Returns the paused status. One machine of three cannot have every block."""
    lost = [machine for machine in cluster if machine is not survivor]
    heal = cluster.network.partition([survivor.host], [machine.host for machine in lost])
    heal_ledger = cluster.network.partition(cluster.etcd.hosts, [machine.host for machine in lost])
    for machine in lost:
        machine.kill()
    for machine in lost:
        machine.host.lose_unsent_packets()  # or a late heartbeat would end the pause for a moment
    heal()
    heal_ledger()
    status = cluster.wait_for(lambda status: status["missing_blocks"])
    assert status["state"] == "paused"
    assert status["missing_held_by"] == [machine.name for machine in lost]
    return status


@pytest.mark.parametrize("disk", ["old", "empty", "corrupt", "truncated"])
def test_a_machine_returns_with_a_bad_disk_and_is_made_a_holder_again(cluster, load, disk):
    m0, m1, _ = cluster.build(load).start()
    cluster.wait_for_commit()
    damage = {"old": disks.back_up(m1.dir), "empty": disks.wipe, "corrupt": disks.corrupt,
              "truncated": disks.truncate}[disk]
    cluster.wait_for_commit()
    m1.kill()
    damage(m1.dir, random.Random(1))
    m1.start()
    cluster.wait_for(lambda status: status["recoveries"] > 0 and len(alive(status)) == 3)
    cluster.wait_for_commit()
    m0.lose_power()
    cluster.finish()


def test_a_pause_names_the_blocks_and_ends_when_a_copy_returns(cluster, load):
    cluster.build(load, options="--on-loss wait").start().wait_for_commit()
    holders = cluster.holders(usual=[*cluster][1:])
    survivor, = set(cluster) - set(holders)
    status = lose_all_but(cluster, survivor)
    cluster.release()
    wait_until(lambda: "blockwork restart" in survivor.node.stderr, "the advice")
    text = survivor.command("status").stdout
    held_by = "held by {}, {}".format(*holders)
    assert held_by in survivor.node.stderr and held_by in text
    for first, last in status["missing_blocks"]:
        ids = f"{first}-{last}" if last > first else f"{first}"
        assert f"blocks {ids} lie in cells [" in survivor.node.stderr and ids in text
    assert not survivor.has_ended() and survivor.node.stdout == ""
    holders[0].start()
    assert cluster.finish()["missing_blocks"] == []


def test_a_copy_returns_on_a_full_disk(cluster, drill):
    m0, m1, _ = cluster.build(drill, options="--on-loss wait").start()
    cluster.wait_for_commit()
    lose_all_but(cluster, m0)
    m1.host.fill_disk()
    m1.start()
    wait_until(lambda: m1.has_ended() or cluster.events("unpause"), "the copy")
    cluster.finish()


def test_bad_copies_do_not_end_a_pause_but_the_operator_can(cluster, load):
    m0, m1, m2 = cluster.build(load, options="--on-loss wait").start()
    old_round = cluster.wait_for_commit()["committed_round"]
    go_back = disks.back_up(m1.store)
    cluster.wait_for_commit()
    cluster.wait_for_commit()
    # A merge leaves states as they were, so an old copy stays good until its 7 rounds are over.
    cluster.wait_for(lambda status: status["committed_round"] > old_round + 7, advance=True)
    assert not cluster.restart()
    lose_all_but(cluster, m0)
    go_back(m1.store)
    disks.corrupt(m2.store, random.Random(1))
    for machine in [m1, m2]:
        machine.start()
        wait_until(lambda: "paused: no live copy" in machine.node.stderr, "it to hear of the pause")
    cluster.release()
    assert cluster.wait_for(lambda status: status["missing_blocks"])["state"] == "paused"
    assert not cluster.events("unpause")
    wait_until(cluster.restart, "the restart")
    cluster.finish()


def test_a_disk_fills_up(cluster, load):
    _, m1, _ = cluster.build(load).start()
    cluster.wait_for_commit()
    m1.host.fill_disk()
    before = cluster.wait_for(lambda _: cluster.events("store-failing"), advance=True)["commits"]
    cluster.wait_for(lambda status: status["commits"] > before, advance=True)
    cluster.finish()


def test_every_disk_is_full_for_a_while(cluster, load):
    cluster.build(load).start().wait_for_commit()
    for machine in cluster:
        machine.host.fill_disk()
    cluster.wait_for(lambda status: not status["saving"], advance=True)
    cluster.release()
    for machine in cluster:
        machine.host.free_disk()
    cluster.finish()


def test_a_very_slow_disk(cluster, load):
    m0, m1, _ = cluster.build(load).start()
    cluster.wait_for_commit()
    m1.shim.slow_syncs(2000)  # longer than any silence that is taken for death
    cluster.wait_for(lambda _: m1.shim.syncs_delayed, advance=True)
    cluster.wait_for_commit()
    m0.lose_power()
    cluster.wait_until_lost(m0)
    m1.shim.slow_syncs(0)
    cluster.finish()


def test_a_pause_ends_when_a_disk_is_moved_to_another_machine(cluster, drill):
    m0, m1, m2 = cluster.build(drill, options="--on-loss wait").start()
    cluster.wait_for_commit()
    lose_all_but(cluster, m0)
    disks.wipe(m2.dir)
    shutil.copytree(m1.dir, m2.dir, symlinks=True)
    m2.name = m1.name
    m2.start()
    assert alive(cluster.finish()) == ["m0", "m1"]


@pytest.mark.parametrize("victim", [Cluster.coordinator, Cluster.follower])
@pytest.mark.long
def test_a_disk_that_never_answers(cluster, drill, victim):
    cluster.build(drill).start().wait_for_commit()
    victim(cluster).shim.slow_syncs(FOR_EVER, "/pack")
    assert cluster.finish()["recoveries"] > 0
    assert cluster.events("store-stalled")


def test_a_disk_that_is_full_from_the_start_is_no_second_store_for_the_input(cluster):
    _, full = cluster.build(Writing(flaw="one-off"), 2)
    full.start()
    cluster.coordinator()
    full.kill()
    full.host.fill_disk()
    cluster.start().release()
    wait_until(lambda: cluster.events("store-failing"), "the full disk to be noticed")
    assert not wait_until(cluster.status, "a status")["machines"], "input was loaded that only one machine can save"
    cluster.wait_for(lambda status: "not re-readable" in status.get("reason", ""))
    full.host.free_disk()
    cluster.finish()


@pytest.mark.parametrize("missing", ["lock", "store"])
def test_a_machine_whose_disk_is_full_as_it_starts_ends_well(cluster, drill, missing):
    _, _, full = cluster.build(drill).start()
    cluster.wait_for_commit()
    full.kill()
    cluster.wait_until_lost(full)
    path = {"lock": full.dir / "lock", "store": full.store}[missing]
    path.rename(full.host.disk / "aside")  # a removal would free its inode only once nothing has it open
    full.host.use_up_inodes()
    full.start()
    if missing == "lock":  # without which it must not join
        wait_until(lambda: full.has_ended() or "when that disk has room" in full.node.stderr, "it to stand by")
    else:
        cluster.wait_for(lambda status: full.has_ended() or full.name in alive(status))
    assert not full.has_ended(), (full.node.wait(), full.node.stderr)
    cluster.finish()
    assert full.node.outcome()["delivered_by"] != full.name


def test_it_ends_well_though_the_job_ends_as_soon_as_it_stands_by(cluster, drill):
    *others, full = cluster.build(drill)
    full.dir.mkdir()
    (full.dir / "logs").symlink_to(full.home / "logs")
    full.host.use_up_inodes()
    for machine in others:
        machine.start()
    cluster.wait_for(lambda status: True)  # etcd answers: a machine that has never read it cannot know the run
    full.start()
    wait_until(lambda: "when that disk has room" in full.node.stderr, "it to stand by")
    full.signal(signal.SIGSTOP)
    cluster.finish(without=[full])
    full.signal(signal.SIGCONT)
    assert full.node.outcome()["delivered_by"] != full.name


def test_it_joins_as_soon_as_there_is_room_for_its_lock(cluster, drill):
    _, _, full = cluster.build(drill)
    full.dir.mkdir()
    (full.dir / "logs").symlink_to(full.home / "logs")
    full.host.use_up_inodes()
    cluster.start()
    wait_until(lambda: full.has_ended() or "when that disk has room" in full.node.stderr, "it to stand by")
    assert not full.has_ended(), full.node.stderr
    full.host.run("mount -o remount,nr_inodes=100000", cluster.network.mount_point)
    cluster.wait_for_commit()
    cluster.finish()
