"""A try to connect is not given up while its answer may only be slow."""

import pytest
from cluster import alive

# Each connection's first packets are lost for 2 s, so a try is answered only if it outlasts a round trip of as much.
RULES = """table ip far {
    set opening { type ipv4_addr . inet_service; flags dynamic, timeout; size 65535; }
    set seen { type ipv4_addr . inet_service; flags dynamic, timeout; size 65535; }
    chain incoming {
        type filter hook input priority 0
        iif != eth0 accept
        tcp flags != syn accept
        ip saddr . tcp sport != @seen add @opening { ip saddr . tcp sport timeout 1900ms }
        add @seen { ip saddr . tcp sport timeout 30s }
        ip saddr . tcp sport @opening drop
    }
}"""


def test_machines_work_together_although_every_connection_takes_two_seconds(cluster, drill):
    machines = list(cluster.build(drill, machines=2))
    for machine in machines:
        machine.host.run("nft -f -", input=RULES)
    cluster.start()
    cluster.wait_for_commit()
    cluster.release()
    cluster.finish()


@pytest.mark.long
def test_an_evicted_machine_joins_again_although_every_connection_now_takes_two_seconds(cluster, drill):
    machines = list(cluster.build(drill).start())
    cluster.wait_for_commit()
    far = cluster.follower()
    for machine in machines:
        machine.host.run("nft -f -", input=RULES)
    heal = cluster.network.partition([far.host], cluster.hosts_besides(far), verdict="reject with tcp reset")
    cluster.wait_until_lost(far)
    heal()
    cluster.wait_for(lambda status: far.name in alive(status))
    cluster.release()
    cluster.finish()
