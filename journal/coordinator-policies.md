# Splitting the coordinator into policies, and stating its rules

2027-01-05

## The problem, and how we knew

A maintainer read the code at 19c4ca3 and found a sound design that was hard to take over.

- `Coordinator` had 25 data members and 40 methods in eight files, each of which reached all of the members. No test drove it alone.
- It had no assertion in 1,630 lines, and no document listed its invariants.
- The protocol had 37 named durations in 13 files. Some had to be shorter than others, and nothing said so.
- The words were private. "Cut" and "piece" each meant four things, and checkpoint, replica and broadcast occurred nowhere.

The coordinator decides what counts as saved, so the reshaping had to change no behavior, and we had to be able to show that.

## The options

These were weighed by reading, and only the last was built. A refactoring has one measurement, which is that nothing changes.

| option | why not |
| --- | --- |
| Keep one class, and add assertions and comments | Any file could still change any member, and a test would still need a whole simulated cluster. |
| Pure functions from a snapshot to a proposal | Most decisions depend on history that is not in the record, such as how long a link has been reported broken or what the last checkpoint cost. That state would have stayed in one large struct. |
| Policies behind one interface, in a list | They take different inputs, and their order matters. A list would hide both. |
| **Concrete policies that own their state, read one `ClusterSnapshot`, and are asked in a fixed order** | chosen (bec8a11) |

## The choice

[Their folder's page](../src/protocol/coordinator/README.md) lists the policies. The methods of `Coordinator` went from 1,212
lines to 131, and `next_record` shows the order of all decisions on one screen. The tests in `tests/unit/coordinator/` are mostly tables: a
row changes something about a healthy cluster of four machines, and names the decision that must follow.

A maintainer had sketched these classes before the work began. Three things differ from that sketch.

- **The sketch's `RecoveryPlanner` is two classes.** `MembershipPolicy` finds the reasons for a new epoch, and `RecoveryPlanner` turns them
  into a record. The eviction of a slow machine needs the second without the first.
- **`CheckpointDriver` is only the state machine.** `CommitPlanner` feeds it from the heartbeats, and `CheckpointPolicy` weighs the cost.
- **`Timeouts` has two settings, and not three.** The interval of heartbeats follows from the failure timeout, so the two cannot conflict.

[INVARIANTS.md](../src/protocol/INVARIANTS.md) has 22 invariants, each with its assertion and its checker, and a test keeps those names true.
Ten are asserted on every record before it is proposed (06fafb4), so a coordinator that has gone wrong aborts and is replaced.

## That nothing changed

The simulator's *digest* is a hash of the time and order of every event in a run. [`bench/digests.sh`](../bench/digests.sh) builds the
simulator at each commit that it is given, and runs 1,000 seeds of each of six families. All six digests were the same before and after each
step. This table shows the first family's, and [`bench/digests.csv`](../bench/digests.csv) has them all.

| step | before | after | digest of both |
| --- | --- | --- | --- |
| renaming by script | 3c0905d | 904060a | see below |
| [splitting the worker](worker-parts.md) | daf3888 | 239ffc1 | e3d147a6add1ab25 |
| renaming the simulator's faults | 9ebd743 | 039362e | c1a2c4612ecb4b9e |
| `Timeouts` and typed events | 8f058e2 | c6c2ef9 | c1a2c4612ecb4b9e |
| splitting the coordinator | 52ee170 | bec8a11 | 0dea39e5f842857c |
| states for replicas | bec8a11 | 300e0aa | 0dea39e5f842857c |
| asserting the invariants | 300e0aa | 06fafb4 | 0dea39e5f842857c |
| the remaining renames, and `Job::plan` made private | 06ace60 | 75e3e92 | 0dea39e5f842857c |
| fixing the three waits below | face802 | 55791d1 | 0dea39e5f842857c |

The digest differs between some rows because other work changed the protocol on purpose, such as 5eee285 and 4e52233. A campaign had no
digest yet at the first step, so there we compared the digests that `--trace` prints for seeds 1 to 100 of each family. All 600 were the same.

## What drawing the timeouts found

Seeds from 125,000,000 on draw a failure timeout from 0.25 s to 40 s, and a disk timeout from 5 s to 2 minutes (55791d1). We had scaled every
wait with the failure timeout. Three of those waits are for the network, which does not get quicker or slower with that option. None gave a
wrong answer.

| seed | failure timeout | what happened | the fix |
| --- | --- | --- | --- |
| 375001522 | 0.25 s | A new coordinator evicted a healthy member whose connection was still retransmitting. | It waits at least the default 1.5 s for a member's first heartbeat. |
| 625010278 | 0.25 s | A machine lost its workers. An earlier heartbeat of its own arrived late and seemed to show them alive, so the machine that had reported the broken link was evicted. | A report is confirmed after 400 ms, and not after two heartbeats. |
| 375001939 | 40 s | A new coordinator waited four minutes for members to connect. | The allowance for a first packet is a fixed 5.5 s on top of the timeout for connecting, which makes 99 s here. |

The checkers' limits on time now grow with the timeouts too. Two seeds (375012813 and 5875012713) showed a gap in a checker. A job pauses
when a worker is short of memory and its disk is too full to spill to. If that worker then deadlocks, it cannot report that the disk has been freed,
so the pause lasts until its node notices the deadlock, after 30 s. The simulated operator, who judges whether a pause is needless, waited only 18 s.

After the fixes, 1 of 150,000 seeds with drawn timeouts fails, and we have left it failing. In seed 5125017950 the two machines' disks are
full three times in turn, with no commit in between. The coordinator takes that for a result that fits in no store, and pauses until the third
full disk has room, although the other machine has some. That is the rule in [paused.md](../docs/paused.md), and the checker asks for more.
The coordinator cannot tell the two cases apart without computing the result again.

## Wrong guesses

- **That a digest needs no checking itself.** A comparison once ran a simulator that had not been rebuilt. The script now deletes the
  program before each build, and prints its hash.
- **That a rename which compiles is right.** The first script turned `count_cuts`, which counts partitions, into `count_checkpoints`, and the
  alphabet of Base64 from `letters` into `envelopes`. Neither the compiler nor the digest can see that. We found such names by listing each pair of
  old and new name with the files in which it was replaced.
- **That renaming a fault is harmless.** The simulator recognized deaths by the suffix `-death`. Without it every seed still passed, but the
  checker of recoveries no longer held a death to its limits. Only the changed digest showed it.

## A pause that flickered
In seed 95937701752 the last holder of a shard kept restarting behind a one-way partition. It was heard for half a second after each restart, which ended the pause, so the operator never saw one that lasted.
If a shard's only holders are not members, a pause now ends only once the restore has succeeded or an epoch begins. So status may say "paused" while such a restore is really under way.
