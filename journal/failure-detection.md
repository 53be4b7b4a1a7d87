# Noticing a death in a fifth of a second

2027-01-05

## The problem
A silent death added 1.4 s to a census of 0.8 s, and the survivors were idle for most of it: they sat out the failure timeout. Among 1,000 machines that timeout
was 5 s, because liveness came from heartbeats, and [one core cannot take five a second from each](large-jobs.md). An earlier trial evicted after 150 ms of missing
heartbeats if most machines were idle. It halved a short job, but with 5% of packets lost it evicted 18 healthy machines in three runs, probably because TCP
repeats a lost packet only after 200 ms.

## What we took from others
We had the abstracts and opening parts of these papers, and descriptions of them, but not their full texts.

| source | what we took | what we left |
| --- | --- | --- |
| Rapid (Suresh and others, ATC 2018) | Observers follow from the view. More than one must agree. A group of failures is waited for, and removed at once. | Its consensus, since the ledger decides. |
| Lifeguard (Dadgar and others, 2017) | An observer asks whether the fault is its own, and its timeouts grow with its own delays. | Gossip. |
| The ring of Bosilca and others (SC 2016) | A constant cost for each machine, and an observer that goes on to the next machine when one is dead. | A single observer. |

## The choice
**Each member probes its two neighbors** in a ring, ten times a second. The ring is in the order of the nodes' random ids, so a rack is scattered over it.
A probe is a datagram of 56 bytes with a keyed hash and a counter. A thread of its own answers it, and asks the kernel for short time slices, so that it
runs at once on a crowded core. A probe that is not answered is repeated every 25 ms, and also over TCP. That is all the fallback for a network that blocks UDP.

**When a neighbor is late, the observer probes four more machines on each side.** These witnesses serve three ends. If most do not answer, the fault may be the
observer's, and it holds back. Their answers say whether they are idle, so urgency needs nothing from the coordinator. And those that are silent become suspects
too, which finds a machine that has died along with both of its observers.

**A suspicion is urgent** if the suspect has been silent for the observer's *patience*, and the observer and all witnesses that answer are idle. The patience is
150 ms, or four times the longest delay of the last 20 s or so. That one measurement covers queues, runs of lost packets, and the starvation of either end.
A machine is idle if no callback has run for 40 ms, except to wait for another machine's chunks of input. Two urgent suspicions evict a machine. Otherwise it has the failure timeout in which to answer the coordinator's own probes.

**Heartbeats that cease only make the coordinator probe their sender**, over TCP. A member that nobody suspects is evicted only if that connection breaks, or is
unanswered for the 9 s that a first packet may take. This ends a cut between one machine and the coordinator, a firewall that passes only UDP, and a node whose
loop has hung while its thread still answers.

Three things guard against a full link, which is the hard case: the survivors *are* idle, and a queue can grow by 360 ms at once.

- A machine whose incoming link is full cannot answer, but its own probes still get out. The ring is symmetric so that its observers see those.
- A machine to which part of a large message has just come is not idle.
- No suspicion is urgent while [congestion](congestion.md) is remembered.

Whatever is added to `--failure-timeout` is added to the 150 ms as well. Someone who raises it is saying that healthy machines stall.

## The election
The first three members in line probe the coordinator, and it probes them. One takes over once its suspicion is urgent, or the failure timeout has passed, and the
status in the ledger has stopped changing too. Other nodes read the ledger only after their replies have ceased for the failure timeout. Every node waits a
further 0.2 s times the square root of its place in line, which replaces the turns and the rationing of reads.

Votes are gone. They came from every node to the same five members, and [overwhelmed them](large-jobs.md#the-coordinators-death-among-997). Now only a fixed sample of
16 members may challenge a live coordinator. A challenger asks the sample who misses the coordinator, and compares that with the coordinator's count of the same sample.

## The rival
The rival (87f7d40) is closer to Rapid: six fixed observers, of which four must be sure, and no witnesses. The ring is b55bf5a. The simulated times are the ranges
over ten seeds, or five for a rack, of the stories `Detection.*`. [The raw figures](../bench/figures/failure-detection.txt) have each.

| seconds from the death to the replay | the ring | six observers |
| --- | --- | --- |
| real processes, 8 machines in network namespaces; any of them | 0.16 to 0.50, median 0.24 (16 runs) | 0.21 to 0.39, median 0.23 (8 runs) |
| simulated, 8 machines; the coordinator | 0.16 to 0.26; 0.29 to 0.39 | 0.19 to 0.25; 0.30 to 0.38 |
| with 5% of datagrams lost; 20%; all | up to 0.30; 0.85; 1.56 | up to 0.32; 0.57; 1.51 |
| 12 machines of 32; if the coordinator and its successors are among them | up to 1.63; 3.65 | up to 1.52; 3.64 |
| one machine of 8 is cut off from the coordinator alone | up to 5.2 | up to 1.6 |
| one of 1,000 small machines; the coordinator (one seed) | 0.34; 3.46 | 0.46; 3.51 |
| **datagrams that a machine sends and receives in a second** | **80** | 240 |

They are about as quick, so we kept the ring, which costs a third. At 110 µs a packet that is 0.9% of a core against 2.6%. The rival does better in the cut
only because, among 8 machines, the coordinator is nearly everyone's observer. The ring waits for the connection to break, which the simulator takes 2 to 5 s to do.

Among 1,000 the takeover itself came after 0.36 s. The other 3.1 s went to the new coordinator's handshakes with every member, while heartbeats still formed a star.
With [relays](relays.md), the same story replays a machine after 0.41 s, and the coordinator after 0.55 s.

## What it gives
**No healthy machine was evicted in 20 runs each** (`tests/soak/false_alarms.sh`): with 5% of packets lost, on a full link, with first packets that take 2 to 6 s, and
beside 12 busy processes on one core. That was the ring, on a host of 32 cores with a load of about 100. We did not run the rival so. On the full link the role of coordinator
moved 7 times, without an eviction. In the one case that we examined, the queue in front of the coordinator had cut it off from the ledger.

**A second series, with relays, evicted one machine in its 20 runs under packet loss.** The probes were not at fault. A connection between two workers had gone unacknowledged
for its 3 s, in which TCP makes only four tries, and was reported as a partition. Such a connection is now given 7.5 s, or seven tries, for as long as new connections to the
same port succeed. A black hole for large packets is noticed that much later. After that change, 60 runs under packet loss evicted nobody. At the earlier rate of one in 40, chance alone
would give that about one time in five, so the reasoning about the tries is the stronger evidence. The other three conditions evicted nobody in the second series either.

`bench/run.py short-death` times what a death adds to a short census. [Another page](full-size-on-256.md) has that figure, and those from separate machines.

## What it does not do
- Two neighbors in the ring that die together have only one sure observer each, and a job of two machines has only one observer. Both take the failure timeout.
- A machine on another host that dies before it has answered its first probe takes the failure timeout too, since that path may only be slow to open.
- A machine whose *outgoing* queue fills at once can still be taken for dead, if none of the witnesses is among its receivers. We have not produced that case.
- A healthy machine that stops for over 150 ms without warning, while all wait for it, is now evicted. That costs a replay, and [no penalty](standing.md).

## Wrong guesses
- **That an earlier eviction could only help a machine that comes back.** The survivors now had time to run 16 rounds ahead, and the checkpoint at which it gets blocks
  waited for that: 1.5 to 1.8 s, where it had been under 1. Workers now keep their blocks in step for a while if a member has none, which gives 0.6 to 0.9 s.
- **That the simulator would start 1,000 machines once its ledger cost processor time.** It did not, just as the real ones had not. All came to the ledger at once,
  timed out, and began their handshakes again for ever. `Overload.*` keeps that, and the star's backlog, as stories.
