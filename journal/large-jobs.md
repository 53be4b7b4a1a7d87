# Joining, heartbeats and first packets in a job of 1,000 machines

2027-01-05

> **Replaced in part.** The spreading of joins has given way to [joining through peers](joining-through-peers.md), the star of heartbeats to [relays](relays.md), and the longer failure timeout
> and the votes to [observers](failure-detection.md). The sections on first packets and on a partition that heals still hold.

## The problem
The simulator passed at 1,000 machines, but its messages and its ledger cost no processor time. So before taking 1,000 real machines
we ran 997 nodes of 4 workers on 64 virtual machines of one core, with etcd on three more. The coordinator and the output's writer had a
machine each. The job was a census of one level, in the 65,536 blocks of the full size. That loads etcd and the coordinator as the real job does,
while all other nodes are 16 times slower. **The job did not even start.** [The raw figures](../bench/figures/scale-output.csv) name each batch.

## What was in the way
Each row is one run, and includes the changes above it.

| batch | change | what happened | why |
| --- | --- | --- | --- |
| f | none | 81 of 997 machines were launched in 90 s. | All came to etcd at once. Each gave up after a second or two and began a new TLS handshake, so etcd finished almost nothing. |
| j | Machines join over a few seconds. A node that misses the coordinator reads the ledger less often the higher its rank (a3e8a82). | All had launched after 8.3 s, and the job began. Then there were 220 attempts at a takeover. | The coordinator stopped answering as the job began. We suspected the record of 149 kB, which it sent directly to every node that the relay tree had not reached in 0.5 s. |
| k | none, but `--failure-timeout 10` | 532 attempts, and no result. | A profile showed the coordinator's core to be full, mostly with the packets of five heartbeats a second from each machine, and their replies. |
| l | Large records are sent 100 a second at most (b602e26). | 98 attempts, and no result. | The heartbeats remained. |
| n | **Beyond 300 machines, heartbeats become rarer, and the failure timeout grows with them** (e9cc3d1). | The catalog was written after 48.5 s, with no takeover. One node of the crowded ones was evicted as silent. | |

With those changes, the same catalog came through a silent death in 49.8 s (batch t), and 40 merges of 65,536 values gave the right answer (u). A drill with commits made two of them
before its time limit (v). That limit ended the coordinator first, and 256 nodes then tried to take over within 5 s, which overwhelmed etcd again. So the turns of an election now also grow with the interval of heartbeats (6f09450).

**The choice has a price.** Among 1,000 machines a death is noticed after 5 s, and joining takes 7 s even if etcd has many cores. Up to 128 machines
nothing changes, and among 256 joining is spread over a second. Passing heartbeats up a tree would keep the 1.5 s, but a death inside the tree
would then silence healthy machines, so we did not build it. We did not try batch n without the pacing of records, so that may not be needed.

## The coordinator's death among 997
In the first trial (batch z) there were 61 attempts at a takeover in a minute, and no catalog at the limit of 100 s. Every successor shared its core with 15 other nodes,
and the first coordinator had needed most of a core. So we gave the first two successors a machine each, on three more machines.

The takeover then succeeded, and showed a defect. The new coordinator chose the output's replicas among the first machines that it heard from, and kept them. They fetched
all the output again, here on a sixteenth of a core. Since 143c5e4 a new coordinator repeats the ranks that the nodes report until it has heard from all, or given up on them.

| seconds to the catalog, and attempts at a takeover | it dies after 12 s | 16 s | 24 s |
| --- | --- | --- | --- |
| before (b849feb; batches ca, cb, cc) | 78.9; 7 | 63.4; 1 | none at the limit of 100 s; 1. Run again to look for a hang: 69.9; 1 |
| **after** (143c5e4; batch cd) | 70.8; 3 | 46.8; 1 | 47.3; 1 |

Every catalog that we hashed was the right one. For the run of 46.8 s we collected the logs too soon: that is when the other 996 machines had ended, and we have no hash.
In the second series the second replica had a machine of its own too, so the rows differ in more than the code. We did not find out whether the run that reached its limit was only slow.

Two weaknesses are left, and both show in the run of 70.8 s. Every node sends its vote to the same five members, and those that shared a core were then too busy to be heard, and were evicted.
And the writer changed after all, from the first replica to the second.

## The cause of the slow join
[On 256 machines](scale.md) joining took 0.6 s, and we wrote that etcd's processors were not the cause. Today they are. On 16 machines the job begins after 0.35 s and on
64 after 0.7 s, nearly all of it before the last node has started, while each member of etcd is busy for about 7 ms for every machine of the job.
On one core of etcd 3.4, a handshake with a client certificate took 2.7 ms, a read 0.5 ms and a write 1.5 ms. A census makes two handshakes, since the launcher
[agrees on the machines' resources](inspecting-once.md) before its node exists, and about five requests. We have not removed that cost. Sharing one connection would save a quarter or so.

## First packets that take seconds
In a large network the first packet between two machines may wait for a tunnel or a route. The fault `cold` imitates that: it loses the first 2 to 6 s of
every path. A connection used to break after 3.5 s, which evicted one end. Since 4e52233, a path that is new or has been quiet is given 9 s, and a
coordinator waits for machines that are still connecting. **In seven runs on 16 machines, nobody was evicted but the machines that we stopped.**

The census still waited for cold paths again and again, because each level of its pointer jumping has new partners. Now a worker opens the connections of
all the plan's exchanges from the start, one every 50 ms, so that they open while it computes (e6dc799).

| seconds of analysis on 16 machines | undisturbed | with a silent death |
| --- | --- | --- |
| warm paths | 5.9, 6.1 | 7.3 |
| cold paths | 15.0, 14.1 | 19.1 |
| **cold paths, opened early** | 9.1, 9.0 | 12.6 |

What is left is mostly the last merge, whose partners are not known until its schedule has been chosen. Joining takes 10 s under this fault.

## Evictions when a partition heals
A worker's report of a broken connection stood until one of its ends was evicted. If the partition had paused the job, nobody could be evicted
until it healed, and then one end of every broken connection was, on either side. That was 17 machines of 256. Since 4e52233 the coordinator remembers which machines it
could not hear. Only their blocks are replayed, or all roll back if they are over a quarter of the job, and nobody is blamed.

On 16 machines we cut off four for 15 s, which replayed their blocks, and then eight, which paused the job until it rolled back 0.9 s after the healing.
No machine on the other side was evicted, and both drills gave the answer of an undisturbed one. `tests/cluster/test_partitions.py` tests this and the first packets.

## Wrong guesses
- **That the simulator's counts were enough.** They showed that the coordinator's load grows no faster than the job, but not that one core can carry it.
- **That a reader of the ledger with a high rank was rare enough.** It read every 0.55 s, and before the job began every node had rank 0 and read every 50 ms.
- **Our first test of that could not fail.** It allowed 6,000 calls of the ledger, where the old rule makes 3,776 and the new one 1,871.
