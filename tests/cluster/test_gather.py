"""A result's chunks on their way from the machines that made them to the two that keep them.

The census's pieces and those of a gathered list all go to the replicas of the output's log.
"""

import pytest
from cluster import alive
from harness import BLOCKWORK, wait_until, words
from loads import Census
from shim import FOR_EVER
from test_merges import expected


class GatheredList:
    """A load, like those of loads.py."""

    shape = (64, 100, 27)
    command = words(BLOCKWORK.parent / "merge_job", *shape)

    def check(self, outcome, cwd):
        if "gathered" in outcome:
            assert {name: outcome[name] for name in expected(*self.shape)} == expected(*self.shape)
        return "gathered" in outcome


@pytest.fixture(params=["census", "list"])
def load(jobs, request):
    return Census(jobs.folder) if request.param == "census" else GatheredList()


def hold_up_the_gathering(cluster, load, machines, stalled, options=""):
    """Returns once every chunk of the result has been made. The `stalled` machines can sync none of them."""
    load.commits = "--commit 1000"
    cluster.build(load, machines, options).start()
    cluster.wait_for(lambda status: sum(one["alive"] for one in status["machines"]) == machines)
    for name in stalled:
        cluster.machines[name].shim.slow_syncs(FOR_EVER, "pack-")
    cluster.release()
    wait_until(lambda: cluster.events("result-made"), "the result")
    wait_until(lambda: any(machine.shim.syncs_delayed for machine in cluster), "a sync")
    assert cluster.wait_for(lambda status: True)["state"] != "done"
    assert not any((machine.home / "catalog.csv").exists() for machine in cluster)


def free_the_disks_and_finish(cluster, dead):
    """Returns the survivors that can then give the result, each alone."""
    survivors = [machine for machine in cluster if machine is not dead]
    for machine in survivors:
        machine.shim.slow_syncs(0)
    cluster.finish()
    return cluster.answers_again(survivors)


def finish_without(cluster, dead):
    """Two of the others can then give the result."""
    may_hold_the_result = dead.shim.sync_delay_ms == 0
    dead.lose_power()
    if may_hold_the_result:  # its copy rightly counts until its death has been noticed
        cluster.wait_for(lambda status: dead.name not in alive(status))
    assert len(free_the_disks_and_finish(cluster, dead)) == 2


@pytest.mark.parametrize("recovery", ["replay", "rollback"])
@pytest.mark.parametrize("victim", ["m0", "m1", "m2"])
def test_a_death_with_chunks_that_nobody_has_fetched(cluster, load, victim, recovery):
    everyone = ["m0", "m1", "m2"]
    hold_up_the_gathering(cluster, load, 3, everyone, f"--recovery {recovery}")
    finish_without(cluster, cluster.machines[victim])


@pytest.mark.parametrize("victim", ["m0", "m1", "m3"])
def test_a_death_among_five_while_some_fetch_the_chunks(cluster, load, victim):
    hold_up_the_gathering(cluster, load, 5, ["m1", "m2", "m3", "m4"])
    finish_without(cluster, cluster.machines[victim])


def test_a_dead_machine_counts_as_a_holder_only_if_it_has_the_result(cluster, load):
    """The job may end before the death is noticed."""
    hold_up_the_gathering(cluster, load, 5, ["m1", "m2", "m3", "m4"])
    dead = cluster.machines["m0"]
    plug_in = dead.lose_power()
    givers = free_the_disks_and_finish(cluster, dead)
    plug_in()
    assert len(givers + cluster.answers_again([dead])) == 2


def test_a_member_that_died_before_it_had_copied_the_record_is_no_stranger(cluster, load):
    load.commits = "--commit 1000"
    cluster.build(load).start()
    cluster.wait_for(lambda status: len(alive(status)) == 3)
    dead = cluster.follower()
    dead.kill()
    for written_later in [dead.dir / "last-record", *dead.store.glob("run-*")]:
        written_later.unlink(missing_ok=True)
    cluster.wait_until_lost(dead)
    cluster.finish()
    for _ in range(2):
        assert cluster.answers_again([dead]) == []
