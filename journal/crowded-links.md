# A full link is not a dead machine

**The problem.** On 32 separate machines at 100 Mbit/s, 31 sent 2 MiB each to one. The receiver was evicted within 4 s,
the next one too, and the job never ended ([merge-cost-model](merge-cost-model.md)). Heartbeats have connections of their
own, but not a link of their own.

We rebuilt it on one host: 16 machines of 2 workers in network namespaces, a token bucket on each link, and three such
merges. It is two failures, and the depth of the queue decides which.

- **A deep queue delays.** Everything to the receiver waits for seconds. It stops hearing the coordinator, or, being the
  coordinator, stops hearing anyone, the ledger included.
- **A short queue drops.** Small packets mostly get through, so heartbeats are well. But a few of the 30 streams lose
  every retry for 3 s, and their workers report a cut.

## Options
Only the last was built; the others failed on paper. *Lag* is how long the packets that do arrive are taking.

| option | why not |
| --- | --- |
| A longer fixed wait | Every death would cost that much, and a narrower link would still beat it. |
| Double the wait whenever an evicted machine comes back | A pause and a healed cut look the same, so each would slow the next detection. And it learns only by evicting. |
| Let the receiver grant bytes, so that no queue forms | A round trip more for each large letter, and none granted during a callback. It does nothing about another analyst's traffic. |
| Heartbeats by UDP | A second transport to authenticate and let through firewalls, and the workers' streams would still starve. |
| **Measure the lag, and let every wait grow with it** | |

The point is to measure something that a death cannot produce. A gap between heartbeats is no such thing, but the round
trip of a packet *that arrived* is, and the kernel already keeps it. A queue fills no faster than it can be seen: half a
second after it begins, some sender has an acknowledgement that took half a second.

A starved stream has no round trip to show. So while it goes unanswered, its sender *knocks*: it opens new connections
to the same port, and closes them when the peer's kernel answers. If they are answered from the start, the link is only
crowded, and the silence grows by the time starved. If the first answer comes late, a cut has healed, and nothing counts.
Nor does it count unless, somewhere in the job, bulk traffic is moving and backed up.

Each node reports its machine's worst lag, and the coordinator hands back the worst of all. Up to 350 ms nothing
changes. Beyond that, the 1.5 s of silence grows by twice the excess, and the other waits in proportion. The lag is the
whole job's, because after an eviction the crowd moves to another machine.

## Results
Seconds, and in brackets the evictions, on a busy shared host; one run each, stopped at 50 s. BBR and CUBIC are
TCP's two usual kinds of congestion control. The bytes alone need 15 s
at 100 Mbit/s and 19 s at 10.

| link and packet | queue | before, BBR | before, CUBIC | after, BBR | after, CUBIC |
| --- | --- | --- | --- | --- | --- |
| 100 Mbit/s, 60 kB | 64 MiB | 23 (1) | 45 (3) | 16.5 (0) | 16.1 (0) |
| | 4 MiB | 30 (3) | stopped (8) | 19.5 (0) | 16.0 (0) |
| | 1 MiB | stopped (12) | stopped (13) | 23.5 (0) | 17.5 (0) |
| 10 Mbit/s, 1.5 kB | 16 MiB | stopped (13) | stopped (2) | 21.0 (0) | 20.5 (0) |
| | 100 kB | stopped (7) | stopped (6) | 26.6 (0) | 21.5 (0) |

Those are the times at 6d95d7b. Once starving counted only while bulk traffic is backed up (378b6c3), they were 16 to
31 s, with no eviction and one change of coordinator. With a short queue we put the time over the minimum down to TCP's
own backing off.

**On the 32 separate machines** (9dffc6e) the job that never ended took 19, 25 and 27 s for two merges, and one of 16 MiB
values took 103 s, of which the bytes need 84. One run of the four still made two evictions, with the coordinator as the receiver:
lag was first noted after 1.5 s, just too late. Starving used to count only once it had lasted a second; now it counts from
the first knock that is answered.

## What it costs, and what went wrong
- A death during or soon after crowding is noticed later: in 2.8 s at a lag of 1 s. The lag is remembered for 20 s, or
  for as long as the job had run, so that a replay does not meet the same crowd unwarned.
- **The first rule was four times the lag.** The simulator failed 3 of 50,000 seeds: a death just after 5 s of lag left
  blocks with one copy for too long. One of them also showed a new coordinator giving the dead one the whole wait
  again. Twice the excess evicts nobody either in the table above, and the successor now counts the silence it has seen.
- **We thought that no cut could show as lag.** One that heals within 0.75 s of a stream's first loss can: 4 of the 114
  tests that have no crowding noted some.
- **Answered knocks alone proved too little.** A reviewer dropped one machine's large packets, as a wrong MTU does, and had
  a firewall forget its streams. Knocks got through both, and what had cost 4 to 7 s now cost 83 to 168. Hence the need
  for a backlog somewhere: a black hole stops the job's traffic, and a crowd does not. Those cases take 6 s again.
- A machine that loses 40% of its packets is now borne for longer: a drill took 83 s, where it had taken 31.
- A queue that is full at once, in front of the coordinator, can still cost one eviction, as can one that is fed only by
  workers that are inside long callbacks. So can a sender whose own deep queue fills at once, since its word of the lag
  waits there too (3 of 5 runs at 20 Mbit/s: 17 s rather than 10). None of these was seen to cost a second eviction.

## Patience let TCP back off too far
In the audit of 3a004fc, on capped links, a job got no further for 88 s, of which 29 came after a cut of 15 s had healed.
We think that the longer patience let a stream outlive the cut, and that TCP, which doubles its timeout at each try, then
left it idle. So a connection's timeout is now bounded at 2 s (`TCP_RTO_MAX_MS`, Linux 6.15), and the kernel itself ends
one that goes unanswered for about half a minute.

**The whole stall could not be rebuilt.** In three tries on one host the cut was found and a machine evicted, with and without
the bound alike. The ten cases above took 16 to 30 s with it, much as before, and evicted nobody.

**The mechanism could.** We told one connection of a long lag, so that it would outlive a cut, and dropped all its packets with a
socket filter. Seconds from the end of the cut until the stream went on, one run each:

| the cut lasts | 1 s | 2 s | 4 s | 8 s | 15 s | 22 s |
| --- | --- | --- | --- | --- | --- | --- |
| BBR, unbounded | 0.6 | 1.3 | 2.8 | 5.6 | 12.2 | 5.3 |
| BBR, bounded | 0.6 | 1.3 | 1.3 | 1.3 | 0.3 | 1.4 |
| CUBIC, unbounded | 0.1 | 0.8 | 0.5 | 6.9 | 13.5 | 6.5 |
| CUBIC, bounded | 0.1 | 0.8 | 0.5 | 0.6 | 1.6 | 0.7 |

So a stream could lie idle for nearly as long again as the cut had lasted. `IsStillTryingOftenWhenALongCutHeals` is that experiment as a test.

It showed something that we had not expected. We ask for linear timeouts on thin streams, and under CUBIC the first tries do come
evenly; under BBR they double from the start. A cut of 2 s then keeps a stream idle until 3.3 s, just past a worker's patience of 3 s. That fits
two evictions in the audit's records that came a second *after* such a cut had healed. More patience would delay every real cut by as much, so we left it.

**What remains is mostly bytes.** The next audit's longest stall, 35 s, ended with a merge of 60 MiB that took 16 s, where the link needs 5. Another
job was replaying a merge of the same size at that time. Before that, five faults had fallen in 16 s, and two of them had undone the merge.

## A slow disk, likewise
A node wrote its log on the thread that sends heartbeats, so a disk that hung a write would have got it evicted. We found
this by reading, and never saw it happen. The log now has a thread. A note waits up to 20 ms to be written, and not at
all while an earlier one is still waiting.

A transfer of copies keeps a second learned wait, for a sole source that has lately been slow. We asked whether the lag had made it
needless. The simulator's 36,000 seeds pass without it, but the lag is measured by the kernel and cannot see a slow disk, which is what that wait
was [measured against](scale.md). It stays, and no test guards it.
