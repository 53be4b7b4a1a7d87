# Relays fold progress, and no timeout grows with the job

2027-01-05. This page changes parts of [the one on relays](relays.md), [on joining](joining-through-peers.md) and [on large jobs](large-jobs.md).

## The problem
Relays batched heartbeats but passed each on whole, so three remedies of the old star had stayed. Heartbeats grew rarer beyond 300 machines, and every wait for one grew with them.
The coordinator paced the views that it sent to machines which the tree had missed. And without `--peers`, 1,000 machines all joined through the ledger, which took 15 s in the simulator.

## The choices
**A relay folds what is not news** (084d9598). News goes up at once, and so do new pieces of output. Of the other heartbeats, a relay passes one whole in each tick, which brings that machine's
measurements. For the rest it sends only the slowest round among them, and for each the serial of its last whole heartbeat. The coordinator applies the round only if it has that heartbeat,
so a lost batch cannot make a round look complete without its pieces. It still spends 16 bytes and one lookup on each folded machine, and it still builds a reply for each.

**A job with relays has one interval of heartbeats, 400 ms, at any size.** The longer intervals had also kept the whole job from turning to the coordinator at once. These rules do that now:

- While a relay is late, the coordinator probes only the relay. It probes the group once the relay is heard again, or is suspected.
- A node that misses its replies no longer goes around its relay, since the coordinator may only have stalled.
- Each parent sends a record again to a child whose heartbeat shows that it has missed it. So the coordinator repairs 32 relays, and needs no pacing.
- A neighbor in the ring that has never answered is not reported for 9 s (92341cdb). We found this by reading, and a story confirmed it: when new paths lost their first 1.9 s,
  all 256 machines dialled the coordinator. Now at most 70 do. The price is that a machine of a large job which dies before it answers its first probe costs about 10 s.

The successors keep connections to the relays open, and the network is timed against the relays, so neither waits for a cold path.

**Without `--peers`, a job of more than 32 machines finds its peers in the ledger** (d84ba35a). The machines fall into 16 or more groups by their names, and the first of each group to write its address
in a register is a peer. Every other machine makes one handshake with one member of etcd and reads two or three times. That first call waits for as long as the queue may be, since it was the
giving up and trying again that overwhelmed etcd. Giving `--peers` still saves that handshake.

**Deciding takes a sixth of the core at most, for news** (89c999e9). In the drill among 997, the coordinator's process took 45% of its core during a commit, since each of 40 decisions a second maps every replica.
News now waits for five times as long as the last decision took. We have not run the drill since.

| in the simulator, with the costs of small machines | before | now |
| --- | --- | --- |
| the coordinator's share of a core for packets, among 256; among 1,000 | 7.6%; 5.7% | 4.9%; 7.7% |
| the busiest other machine's | 3.1%; 2.0% | 2.3%; 3.7% |
| to the new epoch when the coordinator and a relay of 256 die, with idle survivors; busy ones | 1.05 s; 1.86 s | 0.58 s; 1.29 s |

So among 1,000 the packets cost a little more than before, since progress now leaves a machine every 200 ms where it was 667 ms.
The campaigns' jobs are too small to fold much, so we also ran 16,000 seeds with turns 12 times as long. None failed.

## On separate machines
They are virtual, have one core each and differ in speed by up to a factor of two, and their traffic goes through tunnels that use the same core. Each figure is of one run, at d95a94a4 unless marked.
[The raw figures](../bench/figures/scale-folding.csv) have every run, the bad ones too. Each machine now logs how long it had been idle when a recovery began, and the load `lockstep` keeps all waiting for a merge.

| | measured | wanted |
| --- | --- | --- |
| from a silent death to the replay on 64 machines that wait for it: a member; a relay; the coordinator | 0.24; 0.26; 0.48 s | 0.5: met |
| until those 64 begin, without `--peers` | 0.39 to 0.45 s | |
| the same 64 when every new path loses its first 2 to 6 s | nobody is evicted | met |

In the rehearsal, 17 nodes of 4 workers share each of 59 machines, and five roles have a machine each. Every answer was right, and no healthy node was evicted.

| among 997 | measured | wanted |
| --- | --- | --- |
| the census through a member's death; again at 89c999e9; through the coordinator's | 48.9; 56.9; 47.0 s | |
| the drill with five commits | 128 s | |
| until the census begins, with `--peers`; without | **4.5 to 5.0; 6.9 s** | 2: missed |
| of which after the last node exists | 0.17 s; 0.09 s | |
| from a member's death to the replay, with busy survivors | 1.5, 1.7 s | 1 once they are idle: not measured at this size |
| from the coordinator's death to the takeover; to the new epoch | 1.4; **5.5 s** | 2: missed; it was 4.1 |
| the coordinator's machine is busy, by `/proc/stat`; at 89c999e9 | **49%; 35%** | 25%: missed; it was 26% on another machine |
| of which the job's processes | 13%; 12% | |
| by a profile of the second run: the job, the tunnel, all | 14%, 9%, 24% | |

The start is the time that one core needs to launch 17 nodes. After a takeover, the new coordinator must hear from every member, and a record took 3 s to reach the last of them, through relays
that have a seventeenth of a core. In the simulator, where each has a whole one, the coordinator of 1,000 is replayed after 0.45 s. Only 1,000 real machines can settle these two rows.

**Who connects to the coordinator?** Among 256 nodes on 16 machines, its node had 209 connections, which is two each to about 100 nodes. Only some 40 of those were relays, peers or successors; we take the rest for crowded nodes that it had probed. The other 296 on that machine were the tunnel's own.
The job took 5.6% of the core there, and the tunnel 5.3%. `/proc/stat` also counts the time that the hypervisor withholds, which was a tenth of the core in the profiled run among 997.

**Is patience free while survivors have work?** On 16 machines with the share of 1,000, the median survivor had been idle for 0.03 s at most when the replay began, 1.5 s after the death.
With `--failure-timeout 0.4` it began 1.1 s sooner, and the job took 6.7, 6.8 and 5.9 s, against 6.3, 6.2 and 6.2 s. So it is free there, and we left it. We did not repeat this on 256.

## Healthy machines that were evicted
- With 36 nodes on each core, one was evicted 3 s after the start, and was back 0.3 s later (batch r). We did not find out what stalled it. Its two observers judged by the delays that they had seen themselves,
  and among hundreds of machines some will meet a longer one. Since d95a94a4, a job with relays waits for the greatest patience of any member. We have not repeated that batch.
- In our first two rehearsals among 256, the spare replica of the output shared its core with 19 nodes. Its loop hardly ran for over 20 s, and it was evicted after 9. With a machine of its own it was not.
  Those runs also had two crowded nodes try to take over before the successors, since their relays had been slow. Others now leave the successors a failure timeout more (dca2aa9b).

## Durations
`src/` has 88 named durations, where it had 92, and 137 at 8436f47. They are the lines that match `constexpr (Duration|Clock::duration|std::chrono|auto .*[0-9](ms|s|us|min)\b)`.
Three went with the star, and four were the same quantity as another or were never reached. The retry of a spill and the longest retry of a full disk had borrowed unrelated ones, and now have their own.

## Wrong guesses
- **That this would shorten `src/`.** It grew by about 90 lines. The pacing and the scaling were about as many, and folding and finding peers cost more.
- **That the wait before reading the ledger could follow the longer heartbeats.** A group that was cut off from its relay then learned of the job's end 1.3 s later, and a story failed.
- **That a parent need send records only to children heard in the last half second.** A machine that was evicted by mistake then learned of it late (8a9e6ad4).
  `SilentMachine.*` failed at one seed with that version. It is close to its limit in any case, since a checkpoint can lie 30 rounds ahead of a replay.
