"""Separate machines that start, die, pause and return."""

import itertools
import signal

import pytest
from cluster import Cluster, alive
from harness import send_signal, wait_until
from shim import FOR_EVER

either_victim = pytest.mark.parametrize("victim", [Cluster.coordinator, Cluster.follower])


def test_nodes_start_in_any_order_late_and_again(cluster, load):
    m0, m1, m2 = cluster.build(load)
    m2.start()
    assert cluster.coordinator() is m2
    m0.start()
    assert alive(cluster.wait_for_commit()) == ["m0", "m2"]
    m1.start()
    m2.kill()
    m2.start()
    cluster.wait_for(lambda status: status["recoveries"] > 0 and len(alive(status)) == 3)
    cluster.finish()


def test_the_result_can_be_fetched_from_either_copy_alone(cluster, load):
    cluster.build(load).start().finish()
    givers = cluster.answers_again(cluster)
    assert len(givers) == 2


@pytest.mark.parametrize("load", ["census"], indirect=True)
def test_the_other_holder_writes_the_output_if_the_first_dies_at_it(cluster, load):
    cluster.build(load).start().wait_for_commit()
    for machine in cluster:
        machine.shim.slow_syncs(FOR_EVER, ".part")
    cluster.release()
    writer = wait_until(lambda: next((m for m in cluster if m.shim.syncs_delayed), None), "a temporary file")
    writer.lose_power()
    for machine in cluster:
        machine.shim.slow_syncs(0)
    assert not (writer.home / "catalog.csv").exists()
    cluster.finish()


@either_victim
@pytest.mark.parametrize("recovery", ["replay", "rollback"])
def test_a_fail_silent_machine(cluster, load, victim, recovery):
    cluster.build(load, options=f"--recovery {recovery}").start().wait_for_commit()
    dead = victim(cluster)
    dead.lose_power()
    status = cluster.finish()
    assert dead.name not in alive(status) + [status["coordinator"]]
    assert status["recoveries"] > 0 and status["blocks_moved"] > 0
    assert cluster.events(recovery)
    assert recovery == "replay" or not cluster.events("replay")


def test_no_connection_is_kept_to_a_machine_that_lost_power(cluster, drill):
    """Once it was back, the first copies that it asked for would be written to that connection, and lost."""
    cluster.build(drill).start().wait_for_commit()
    dead = cluster.follower()

    def connections():
        return [line for host in cluster.hosts_besides(dead) for line in host.connections_to_node(dead.host)]

    assert len(connections()) > 1  # the coordinator's replies take one, and copies the others
    plug_in = dead.lose_power()
    wait_until(lambda: not connections(), connections)
    dead.host.lose_unsent_packets()
    plug_in()
    dead.start()
    cluster.wait_for_commit()
    cluster.finish()


@either_victim
def test_a_long_pause_and_the_return(cluster, load, victim):
    cluster.build(load).start().wait_for_commit()
    paused = victim(cluster)
    paused.signal(signal.SIGSTOP)
    before = cluster.wait_until_lost(paused)["committed_round"]
    cluster.wait_for(lambda status: status["committed_round"] > before, advance=True)
    paused.signal(signal.SIGCONT)
    cluster.wait_for(lambda status: paused.name in alive(status))
    cluster.finish()


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL], ids=["stopped", "killed"])
def test_a_worker_fails_under_a_live_node(cluster, load, number):
    node, *workers = cluster.build(load).start().wait_for_commit()["machines"][1]["pids"]
    send_signal(workers[-1:], number)
    status = cluster.wait_for(lambda s: s["machines"][1]["pids"][-1] != workers[-1])
    assert status["machines"][1]["pids"][0] == node
    assert cluster.finish()["recoveries"] > 0


def finish_after_two_deaths(cluster, first, second):
    """A pause is right only if those two were all the holders of some block."""
    cluster.release()
    status = cluster.wait_for(lambda status: status["state"] == "done" or status["missing_blocks"])
    if status["missing_blocks"]:
        assert status["missing_held_by"] == sorted([first.name, second.name])
        second.start()
    assert cluster.finish()["recoveries"] > 0


@either_victim
def test_a_second_death_during_recovery(cluster, load, victim):
    cluster.build(load, machines=5).start().wait_for_commit()
    first = cluster.follower()
    first.lose_power()
    cluster.wait_until_lost(first)  # the lost blocks cannot catch up: their envelopes are held
    second = victim(cluster)
    second = second if second is not first else cluster.machines["m4"]
    second.kill()
    finish_after_two_deaths(cluster, first, second)


@either_victim
def test_two_deaths_during_a_commit(cluster, load, victim):
    cluster.build(load, machines=5).start().wait_for_commit()
    first = victim(cluster)
    second = next(after for one, after in itertools.pairwise([*cluster, *cluster]) if one is first)
    second.shim.slow_syncs(FOR_EVER, "/pack")  # its launcher may still be syncing its note of the last commit
    cluster.wait_for(lambda status: second.shim.syncs_delayed, advance=True)
    first.lose_power()
    second.kill()
    second.shim.slow_syncs(0)
    finish_after_two_deaths(cluster, first, second)


def test_a_loss_of_power_everywhere_and_a_resume(cluster, load):
    committed = cluster.build(load).start().wait_for_commit()["committed_round"]
    for machine in cluster:
        machine.kill()
    for host in cluster.etcd.hosts:
        cluster.etcd.kill(host)
    for machine in reversed([*cluster]):
        machine.resume()
    for host in cluster.etcd.hosts:
        cluster.etcd.start(host)
    assert cluster.wait_for(lambda status: status["recoveries"] > 0)["round"] >= committed
    cluster.finish()


def test_clocks_that_jump(cluster, load):
    cluster.build(load).start()
    for jumps in [[86400, -3600, 0], [-86400 * 400, 0, 86400 * 4000]]:
        cluster.wait_for_commit()
        for machine, seconds in zip(cluster, jumps):
            machine.shim.clock_offset_seconds = seconds
    cluster.wait_for_commit()
    cluster.machines["m1"].lose_power()
    cluster.finish()
    times = [note["time"] for note in cluster.events("ended")]
    assert max(times) - min(times) > 86400 * 4000


def test_a_clock_outside_the_dates_of_etcds_certificate_is_explained(cluster, drill):
    m0, *_ = cluster.build(drill)
    m0.shim.clock_offset_seconds = -86400 * 5000
    cluster.start()
    wait_until(lambda: "certificate is not yet valid" in m0.node.stderr, "the reason")
    m0.shim.clock_offset_seconds = 0
    cluster.wait_for_commit()
    cluster.finish()
