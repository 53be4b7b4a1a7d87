# A congested link is not a dead machine

2027-01-04

> **Replaced in part.** Liveness has moved from heartbeats to [probes over UDP](failure-detection.md). Congestion still lengthens every timeout as described here.

## The problem
On 32 separate machines with links of 100 Mbit/s, 31 machines sent 2 MiB each to one. The receiver was evicted within 4 s, so was
the next receiver, and the job never ended ([merge-cost-model](merge-cost-model.md)). Heartbeats have connections of their own,
but they share the link with everything else.

We reproduced it on one host, with 16 machines of 2 workers in network namespaces, a token bucket on each link, and three such
merges. There turned out to be two failures, and the depth of the link's queue decides which one occurs.

- **A deep queue delays packets.** Everything that goes to the receiver waits for seconds. The receiver stops hearing the
  coordinator. If it is the coordinator, it stops hearing anyone, including the ledger.
- **A short queue drops packets.** Small packets mostly get through, so heartbeats are not affected. But a few of the 30 streams
  lose every retransmission for 3 s, and their workers report a partition.

## The options
Only the last was built. The others were ruled out by argument.

| option | why not |
| --- | --- |
| Use a longer fixed timeout. | Every real death would cost that much longer, and a narrower link would still exceed it. |
| Double the timeout whenever an evicted machine comes back. | A paused machine and a healed partition also come back, so each would slow the next detection. And it learns only by evicting someone. |
| Let the receiver grant credits in bytes, so that no queue forms. | Each large message would take one more round trip, and no credit is granted during a callback. It does nothing about another analyst's traffic. |
| Send heartbeats by UDP. | That is a second transport to authenticate and to let through firewalls, and the workers' streams would still stall. |
| **Measure the round-trip time, and lengthen every timeout when it is high.** | |

## The choice
The point is to measure something that a death cannot produce. A gap between heartbeats will not do, but the round-trip time (RTT)
of a packet *that arrived* will, and the kernel already keeps it. A queue cannot fill faster than this shows: half a second after
the queue begins to grow, some sender has an acknowledgement that took half a second.

A connection that loses every packet gives no sample of the RTT. So while a connection is stalled, its sender opens *probe
connections* to the same port, and closes each when the peer's kernel answers. If the probes succeed from the start, the link is
congested and not partitioned, and we add the length of the stall to the failure timeout. If only later probes succeed, it was a
partition that has healed, and the timeout stays as it is. A stall also counts only if bulk traffic is moving and backed up
somewhere in the job.

Each node reports its machine's worst RTT, and the coordinator tells every node the worst of all. Up to 350 ms nothing changes.
Beyond that, the failure timeout of 1.5 s grows by twice the excess, and the other timeouts grow in proportion. One figure serves
the whole job, because after an eviction the congestion moves to another machine.

The table gives seconds, with the number of evictions in brackets, on a busy shared host. Each is one run, which we stopped at
50 s. BBR and CUBIC are TCP's two usual kinds of congestion control. The bytes alone need 15 s at 100 Mbit/s and 19 s at 10
Mbit/s.

| link and packet | queue | before, BBR | before, CUBIC | after, BBR | after, CUBIC |
| --- | --- | --- | --- | --- | --- |
| 100 Mbit/s, 60 kB | 64 MiB | 23 (1) | 45 (3) | 16.5 (0) | 16.1 (0) |
| | 4 MiB | 30 (3) | stopped (8) | 19.5 (0) | 16.0 (0) |
| | 1 MiB | stopped (12) | stopped (13) | 23.5 (0) | 17.5 (0) |
| 10 Mbit/s, 1.5 kB | 16 MiB | stopped (13) | stopped (2) | 21.0 (0) | 20.5 (0) |
| | 100 kB | stopped (7) | stopped (6) | 26.6 (0) | 21.5 (0) |

Those are the times at 6d95d7b. After 378b6c3, since which a stall counts only while bulk traffic is backed up, they were 16 to
31 s, with no eviction and one change of coordinator. With a short queue, we attribute the time above the minimum to TCP's own
backing off.

**On the 32 separate machines** (9dffc6e), the job that had never ended took 19, 25 and 27 s for two merges. A job with values of
16 MiB took 103 s, of which the bytes need 84. One run of the four still made two evictions, when the coordinator was the
receiver: the high RTT was first noted after 1.5 s, just too late. A stall used to count only once it had lasted a second. It now
counts from the first probe that is answered.

### What it costs
- A death during or soon after congestion is noticed later, for example after 2.8 s if the RTT is 1 s. A high RTT is remembered
  for 20 s, or for as long as the job had run, so that a replay does not meet the same congestion unwarned.
- A machine that loses 40% of its packets is now tolerated for longer. A drill with such a machine took 83 s, where it had taken 31.
- Three cases can still cost one eviction. The first is a queue in front of the coordinator that fills all at once. The second is
  a queue that is fed only by workers that are inside long callbacks. The third is a sender whose own deep queue fills at once,
  because its report of the RTT waits in that queue too (3 of 5 runs at 20 Mbit/s, which took 17 s and not 10). We never saw any
  of these cost a second eviction.

## Wrong guesses
- **The first rule made the timeout four times the RTT.** The simulator failed 3 of 50,000 seeds, in which a death just after an
  RTT of 5 s left blocks with one replica for too long. One of those seeds also showed a new coordinator giving its dead
  predecessor the whole timeout again. Twice the excess evicts nobody in the table above either, and a new coordinator now counts
  the time for which it has already heard nothing.
- **We thought that a partition could never show as a high RTT.** One that heals within 0.75 s of a stream's first lost packet
  can. Of the 114 tests that have no congestion, 4 noted some.
- **We thought that answered probes were enough to prove congestion.** A reviewer dropped one machine's large packets, as a wrong
  MTU does, and separately made a firewall forget that machine's streams. Probes got through in both cases, and faults that had
  cost 4 to 7 s now cost 83 to 168 s. That is why there must also be a backlog of moving traffic somewhere: a black hole stops the
  job's traffic, and congestion does not. Those cases took 6 s again. (They [now wait 4.5 s longer](failure-detection.md#what-it-gives), for the sake of lossy links.)

## Longer timeouts let TCP back off too far
In the audit of 3a004fc, on capped links, a job made no progress for 88 s, of which 29 s came after a partition of 15 s had
healed. We think that the longer timeout let a connection outlive the partition, and that TCP, which doubles its retransmission
timeout at each try, then left the connection idle. So the retransmission timeout is now bounded at 2 s (`TCP_RTO_MAX_MS`, Linux
6.15), and the kernel itself ends a connection that goes unanswered for about half a minute.

**We could not reproduce the whole stall.** In three tries on one host the partition was found and a machine evicted, both with
and without the bound. With the bound, the ten cases above took 16 to 30 s, much as before, and evicted nobody.

**We could reproduce the mechanism.** We told one connection that the RTT was high, so that it would outlive a partition, and
dropped all of its packets with a socket filter. The table gives the seconds from the end of the partition until the stream went
on, in one run each.

| the partition lasts | 1 s | 2 s | 4 s | 8 s | 15 s | 22 s |
| --- | --- | --- | --- | --- | --- | --- |
| BBR, unbounded | 0.6 | 1.3 | 2.8 | 5.6 | 12.2 | 5.3 |
| BBR, bounded | 0.6 | 1.3 | 1.3 | 1.3 | 0.3 | 1.4 |
| CUBIC, unbounded | 0.1 | 0.8 | 0.5 | 6.9 | 13.5 | 6.5 |
| CUBIC, bounded | 0.1 | 0.8 | 0.5 | 0.6 | 1.6 | 0.7 |

So a stream could lie idle for nearly as long again as the partition had lasted. The unit test
`IsStillTryingOftenWhenALongPartitionHeals` repeats that experiment.

It also showed something that we had not expected. We ask the kernel for linear timeouts on thin streams, and under CUBIC the
first retransmissions do come evenly. Under BBR they double from the start. A partition of 2 s then keeps a stream idle until
3.3 s, which is just past a worker's timeout of 3 s. That would explain two evictions in the audit's records that came a second
*after* such a partition had healed. A longer timeout would delay the detection of every real partition by as much, so we left it.

**What remains is mostly the time to send the bytes.** The next audit's longest stall was 35 s. It ended with a merge of 60 MiB
that took 16 s, where the link needs 5, while another job was replaying a merge of the same size. Before that, five faults had
fallen within 16 s, and two of them had undone the merge.

## A slow disk is not a dead machine either
A node wrote its log on the thread that sends heartbeats, so a disk that hung in a write would have got the machine evicted. We
found this by reading the code, and never saw it happen. The log now has a thread of its own. The node waits up to 20 ms for an
entry to be written, and does not wait at all while an earlier entry is still unwritten.

A transfer of replicas has a second adaptive timeout, which is longer when its only source has lately been slow. We asked whether
the RTT had made that needless, and the simulator's 36,000 seeds do pass without it. But the RTT is measured by the kernel and
cannot show a slow disk, which is the case that this timeout was [measured against](scale.md). So it stays, and no test guards it.
