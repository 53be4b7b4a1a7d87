# Electing a coordinator

2027-01-04, with changes on 2027-01-05. This page was written on 2027-01-05, from the code, its history and the other pages.
**The votes and turns described here have been replaced**, by [successors that probe the coordinator](failure-detection.md#the-election). Safety still rests on the compare-and-swap.

## The problem
One node, the coordinator, decides which machines are members, where blocks go and when to commit. Its machine can die like any
other, and the job must then go on within a couple of seconds. A coordinator can also be paused and wake up later, or be on one
side of a partition while both sides still reach the ledger. Two nodes that each believe themselves to be the coordinator must
never make conflicting decisions, and they must not take the role from each other for ever.

## The options
**The choice was made by argument. No rival was built, and no timing compares them.** The original design ruled out the second
option. The reasons against the first and third were written down only for this page.

| option | why not, or what it costs |
| --- | --- |
| A fixed coordinator, such as the launcher or a separate server. | Its death would end the job, which is what Blockwork exists to prevent. |
| A lease or a lock in etcd. | A paused holder can wake up and act after its lease has expired, so every write would still need a compare-and-swap. The ledger in a directory would need a mechanism of its own. |
| A consensus protocol such as Raft among the nodes. | It needs a majority of the machines, although a job can finish on any machines that have its blocks. It would also repeat what the ledger already does. |
| **Any node may take the role, by a compare-and-swap of the ledger's record** (c428cf8). | Safety needs nothing new. All of the difficulty is in deciding *when* to try. |

## The choice
The record names the coordinator. To take over, a node writes a record with its own name and the next epoch, by
[compare-and-swap](ledger.md). Every decision of a coordinator is also a compare-and-swap, so the next decision of the previous
coordinator fails. A takeover is therefore always safe, whatever the clocks and timeouts do. The new coordinator needs no handover,
because each heartbeat carries its sender's whole state.

The rules in `LeaderElection` serve only to make a takeover happen soon, happen once, and not go back and forth. A node that has not
heard from a working coordinator for the failure timeout takes over in either of two cases:

1. **The coordinator's status in the ledger has stopped changing.** A live coordinator rewrites it ten times a second. If it still
   changes, the coordinator is alive and it may be this node that is cut off.
2. **This node's side of a partition is the larger.** Nodes that cannot hear the coordinator send votes to five candidates, spread
   over the list of members. The coordinator's status says how many machines it reaches, and a candidate takes over only if it has
   more votes than that, counting its own. The smaller side can then not take the role back.

Nodes take turns, so that they do not all write to the ledger at once. The first member in line may try at once, the next one 200 ms
later, then two more, then four. A node that was the coordinator before it restarted takes the role back without waiting.

## What was measured
Only the result was measured. On one host, the coordinator's death was noticed at most 0.2 s later than another machine's
([census-death](census-death.md)). It added 2.4 s to the long census, where another machine's death added 2.6 and 2.8 s
([results](results.md)). On 256 separate machines it added at most 3.7 s ([scale](scale.md)). The 200 ms and the five candidates were
never tuned.

## Wrong guesses
Each of these cost time or stopped a job. None gave a wrong answer.

| we assumed | what happened | now |
| --- | --- | --- |
| A coordinator that everyone hears is working. | One that was cut off from the ledger alone could decide nothing, and was never replaced. The simulator found this in 1 seed of 800. | Its replies say that it cannot reach the ledger, and do not count as a sign of life (4211ee4). |
| The larger side of a partition should always keep the role. | In [the audit](audit.md), the coordinator reached three machines of five, and the other two held both replicas of some blocks. The job paused for ever, although some machines reached all five. | A machine that hears both the coordinator and such a holder takes over, once for each coordinator and commit (61b475b). |
| A compare-and-swap that loses costs nothing. | All 256 nodes tried to write the job's first record. Each try is a write to etcd, and [starting took 3 to 6 s](scale.md#what-was-in-the-way). | In a job of more than 16 machines, a node reads the ledger first (2152cd1). |
| A restarted coordinator should always take its role back. | A node that kept restarting kept taking it, so no epoch recorded its failures, and a pause never lasted long enough for an operator to act on it. | Such a node goes to the end of the line (ee7a511, 6c2780e); see [quarantine](quarantine.md). |
| A new coordinator should give every machine a full timeout. | After congestion had lengthened the timeout, it waited all over again for its dead predecessor. | It counts the time for which it has already heard nothing; see [congestion](congestion.md). |

With 256 local machines on one overloaded host, the role once changed hands for no reason that we found, and [nothing was done that
would prevent it](scale.md#256-local-machines-on-one-host).

## A coordinator that keeps restarting
After many takeovers in a row, a node waits up to 25 s before it takes a status for stopped. In seed 80562526449 the coordinator was cut off, and restarted every 4 to 8 s. It never lived long enough to evict
the other machine, and each of its lives renewed that machine's wait. A sound node now gives a flapping coordinator no extra time. The flapping one still waits, so the role does not go back and forth.
