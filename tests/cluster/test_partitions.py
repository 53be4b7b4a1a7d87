"""Partitions between separate machines, and between them and the ledger. Most are never healed."""

import signal
import time

import pytest
from cluster import Cluster, alive
from harness import send_signal, wait_until
from loads import Census
from outputs import Writing
from shim import FOR_EVER

either_victim = pytest.mark.parametrize("victim", [Cluster.coordinator, Cluster.follower])
# A firewall may let probes through and nothing else. Their answers must not keep a machine in the job.
either_cut = pytest.mark.parametrize("tcp_only", [False, True], ids=["all", "tcp"])


@either_victim
@either_cut
@pytest.mark.parametrize("way", ["both", "mute", "deaf"])
def test_a_machine_is_partitioned_from_the_others_while_all_reach_the_ledger(cluster, load, victim, way, tcp_only):
    cluster.build(load).start().wait_for_commit()
    alone = victim(cluster)
    sides = [[alone.host], cluster.hosts_besides(alone)]
    cluster.network.partition(*(reversed(sides) if way == "deaf" else sides), one_way=way != "both", tcp_only=tcp_only)
    before = cluster.wait_for(lambda s: alone.name not in alive(s) and len(alive(s)) == 2 and
                              s["recoveries"] > 0)
    # Sides that kept evicting each other would never commit again.
    cluster.wait_for(lambda status: status["commits"] > before["commits"], advance=True)
    assert cluster.finish()["coordinator"] != alone.name


@either_cut
def test_two_halves_do_not_evict_each_other_for_ever(cluster, load, tcp_only):
    m0, m1, m2, m3 = cluster.build(load, machines=4).start()
    cluster.wait_for_commit()
    cluster.network.partition([m0.host, m1.host], [m2.host, m3.host], tcp_only=tcp_only)  # each half has every block
    assert alive(cluster.finish()) in [["m0", "m1"], ["m2", "m3"]]


@pytest.mark.parametrize("load", ["drill", "shared-census"], indirect=True)
@pytest.mark.parametrize("how", [{}, {"one_way": True}, {"verdict": "reject with tcp reset"}],
                         ids=["two-way", "one-way", "reset"])
def test_only_the_workers_of_two_machines_are_partitioned(cluster, load, how):
    m0, m1, _ = cluster.build(load).start()
    cluster.wait_for_commit()
    cluster.network.partition([m0.host], [m1.host], workers_only=True, **how)
    assert cluster.finish()["recoveries"] > 0
    assert any("cut off" in note["detail"] for note in cluster.events("replay", "rollback"))


@pytest.mark.parametrize("load, commits", [("drill", 2), ("shared-census", 1)], indirect=["load"])
def test_a_partition_is_noticed_by_envelopes_that_were_queued_before_it(cluster, load, commits):
    m0, m1, m2 = cluster.build(load).start()
    for _ in range(commits):
        cluster.wait_for_commit()
    time.sleep(1)  # for every connection to be seen idle, while envelopes wait in their workers
    cluster.network.partition([m0.host], [m1.host, m2.host], workers_only=True)
    assert cluster.finish()["recoveries"] > 0


@pytest.mark.parametrize("verdict", ["drop", "reject with tcp reset"], ids=["silence", "reset"])
def test_two_followers_lose_each_other(cluster, load, verdict):
    cluster.build(load).start().wait_for_commit()
    one, other = cluster.hosts_besides(cluster.coordinator())
    cluster.network.partition([one], [other], verdict=verdict)
    assert cluster.finish()["recoveries"] > 0


def test_a_coordinator_that_waits_for_a_second_store_gives_way_to_two_that_cannot_reach_it(cluster):
    """It hears half of the machines that were announced, so by their count it is no minority."""
    first, second, spare = cluster.build(Writing(flaw="one-off"))
    del cluster.machines[spare.name]
    cluster.network.partition([first.host], [second.host, spare.host])
    first.start()
    cluster.wait_for(lambda status: status["state"] == "paused")
    second.start()
    spare.start()
    cluster.machines[spare.name] = spare
    assert cluster.finish()["coordinator"] != first.name


def test_a_coordinator_is_partitioned_from_both_holders_whom_another_machine_reaches(cluster, load):
    machines = list(cluster.build(load, machines=4).start())
    cluster.wait_for_commit()
    first = cluster.coordinator()
    holders = cluster.holders(usual=machines[1 - machines.index(first) % 2::2])  # copies go halfway round the members
    cluster.network.partition([first.host], [holder.host for holder in holders])
    coordinator = cluster.finish()["coordinator"]
    if cluster.events("pause"):
        assert coordinator != first.name
    else:  # The other machine has copied a census's rows from their holders before the job had to pause.
        assert isinstance(load, Census) and cluster.events("repair")


@pytest.mark.parametrize("load", ["census"], indirect=True)
def test_a_coordinator_is_partitioned_from_both_holders_of_rows_that_nobody_can_copy(cluster, load):
    cluster.build(load, machines=4).start().wait_for_commit()
    first, holders = cluster.coordinator(), cluster.holders(usual=[])
    other, = set(cluster) - {first, *holders}
    other.shim.slow_syncs(FOR_EVER, "/pack")
    cluster.network.partition([first.host], [holder.host for holder in holders])
    wait_until(lambda: cluster.events("pause"), "the pause")
    cluster.wait_for(lambda status: status["coordinator"] != first.name)
    other.shim.slow_syncs(0)
    assert cluster.finish()["coordinator"] != first.name


def test_a_healed_machine_comes_back(cluster, load):
    cluster.build(load).start().wait_for_commit()
    alone = cluster.coordinator()
    heal = cluster.network.isolate(alone.host)
    cluster.wait_until_lost(alone)
    heal()
    assert alone.name in alive(cluster.wait_for_commit())
    cluster.finish()


def evictions(cluster):
    return sorted(note["by"] for note in cluster.events("rejoin"))


def test_a_partition_that_paused_the_job_evicts_nobody_on_the_other_side_when_it_heals(cluster, drill):
    machines = list(cluster.build(drill, machines=4, options="--on-loss wait").start())
    cluster.wait_for_commit()
    holders = machines[1 - machines.index(cluster.coordinator()) % 2::2]  # replicas go halfway round
    heal = cluster.network.partition([m.host for m in holders], [*cluster.hosts_besides(*holders), *cluster.etcd.hosts])
    cluster.release()
    cluster.wait_for(lambda status: status["missing_blocks"])
    wait_until(lambda: cluster.events("connection-broke"), "messages to be lost")
    heal()
    cluster.finish()
    assert set(evictions(cluster)) <= {holder.name for holder in holders}
    assert not any("cut off from another" in note["detail"] for note in cluster.events("replay", "rollback"))


def test_slow_first_connections_evict_nobody(cluster, drill):
    cluster.build(drill, machines=4)
    cluster.network.slow_first_packets([machine.host for machine in cluster], seconds=3)
    cluster.start().wait_for_commit()
    assert cluster.finish()["recoveries"] == 0
    assert evictions(cluster) == []
    assert cluster.events("epoch") == [], "the job began without some machines"


@either_victim
def test_a_network_that_blocks_datagrams_evicts_only_the_dead(cluster, drill, victim):
    cluster.build(drill, machines=4)
    cluster.network.lose_packets([machine.host for machine in cluster], 100, protocols="udp")
    cluster.start().wait_for_commit()
    dead = victim(cluster)
    dead.signal(signal.SIGSTOP)
    cluster.wait_until_lost(dead)
    dead.kill()
    assert cluster.finish()["recoveries"] == 1
    assert evictions(cluster) == []


def test_a_coordinator_that_loses_only_the_ledger_is_replaced(cluster, load):
    cluster.build(load).start().wait_for_commit()
    first = cluster.coordinator()
    heal = cluster.network.partition([first.host], cluster.etcd.hosts)
    cluster.wait_for(lambda status: status["coordinator"] != first.name)
    cluster.wait_for_commit()
    heal()
    cluster.finish()


def assert_no_answer_from(machines):
    for machine in machines:
        wait_until(lambda: "the ledger does not answer" in machine.node.stderr, "a complaint")
        assert not machine.has_ended() and machine.node.stdout == ""
        assert not (machine.home / "catalog.csv").exists()


def test_the_larger_side_never_reports_without_the_ledger(cluster, load):
    cluster.build(load, options="--on-loss wait").start().wait_for_commit()
    follower = cluster.follower()
    majority = cluster.holders(usual=[machine for machine in cluster if machine is not follower])
    alone, = set(cluster) - set(majority)
    heal = cluster.network.partition([m.host for m in majority], [alone.host, *cluster.etcd.hosts])
    cluster.release()
    status = cluster.wait_for(lambda s: s["coordinator"] == alone.name and
                              (s["state"] == "done" or s["missing_blocks"]))
    assert_no_answer_from(majority)
    assert '"ledger_answers":false' in majority[0].command("status", "--json").stdout
    assert status["state"] == "paused"  # one machine of three cannot have every block
    heal()
    cluster.finish()


def test_a_job_that_has_run_to_its_end_does_not_report_without_a_quorum(cluster, load):
    load.commits = "--commit auto"
    cluster.build(load).start().wait_for(lambda status: status["round"] > 0, advance=True)
    for host in cluster.etcd.hosts[:2]:
        cluster.etcd.kill(host)
    cluster.release()
    assert_no_answer_from(cluster)
    assert cluster.status() is None
    assert_no_answer_from(cluster)
    cluster.etcd.start(cluster.etcd.hosts[0])
    cluster.finish()


def test_each_etcd_member_is_lost_in_turn(cluster, load):
    cluster.build(load).start().wait_for_commit()
    first, second, third = cluster.etcd.hosts
    heal = cluster.network.isolate(first)
    cluster.wait_for_commit()
    heal()
    send_signal(cluster.etcd.members[second].processes(), signal.SIGSTOP)
    cluster.wait_for_commit()
    send_signal(cluster.etcd.members[second].processes(), signal.SIGCONT)
    cluster.etcd.kill(third)
    cluster.coordinator().lose_power()
    assert cluster.finish()["recoveries"] > 0


def test_a_death_while_there_is_no_quorum(cluster, load):
    cluster.build(load).start().wait_for_commit()
    dead = cluster.coordinator()
    heal = cluster.network.partition(cluster.etcd.hosts[:1], cluster.etcd.hosts[1:])
    cluster.etcd.kill(cluster.etcd.hosts[1])
    dead.lose_power()
    cluster.release()
    assert_no_answer_from([machine for machine in cluster if machine is not dead])
    heal()
    assert dead.name not in alive(cluster.finish())


@either_victim
@pytest.mark.parametrize("way", ["input", "output"])
def test_a_black_hole_for_large_packets_is_not_taken_for_congestion(cluster, drill, victim, way):
    """As when jumbo frames are set on some ports only. Heartbeats and new connections get through."""
    cluster.build(drill, machines=5).start().wait_for_commit()
    faulted = victim(cluster)
    peers = ", ".join(host.address for host in cluster.hosts_besides(faulted))
    faulted.host.run("nft -f -", input=f"""table ip hole {{
        chain large {{
            type filter hook {way} priority 0
            ip {"saddr" if way == "input" else "daddr"} {{ {peers} }} meta length > 1000 drop
        }}
    }}""")
    began = time.time()
    cluster.release()
    cluster.wait_for(lambda status: status["recoveries"] > 0)
    assert cluster.events("replay", "rollback")[0]["time"] - began < 45, "docs/promises.md allows 40 s"
    cluster.finish()
