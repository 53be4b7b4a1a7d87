"""Every machine sends to one, over links so narrow that heartbeats wait for seconds or are lost."""

import pytest
from harness import BLOCKWORK, wait_until

WORDS = 32768  # 8 MB into one link, which takes over 6 s

either_queue = pytest.mark.parametrize("queue_bytes", [16 << 20, 100_000], ids=["delayed", "dropped"])


class Funnel:
    command = [BLOCKWORK.parent / "funnel_job", str(WORDS)]
    commits = "--schedule 32 --commit 1000"

    def check(self, outcome, cwd):
        word = sum((block + 1) * 3**(31 - block) for block in range(32))
        assert outcome.get("answer") in [None, str(word * (WORDS - 1) % 2**64)]
        return "answer" in outcome


def start_congested(cluster, queue_bytes):
    """The receiver is the coordinator too, which is the harder case."""
    receiver, *senders = cluster.build(Funnel(), machines=16)
    for machine in cluster:
        cluster.network.narrow(machine.host, 10, queue_bytes)
    cluster.release()
    receiver.start()
    assert cluster.coordinator() is receiver
    for sender in senders:
        sender.start()
    return cluster


@either_queue
def test_a_machine_whose_link_is_full_is_waited_for(cluster, queue_bytes):
    # One may go before any packet has shown the congestion. Without it, each next receiver went too.
    assert start_congested(cluster, queue_bytes).finish()["recoveries"] <= 1


def test_a_death_is_noticed_while_a_link_is_full(cluster):
    receiver, *_ = start_congested(cluster, 100_000)
    wait_until(lambda: cluster.events("congestion"), "the link to fill")
    receiver.lose_power()
    assert cluster.finish(without=[receiver])["recoveries"] >= 1
