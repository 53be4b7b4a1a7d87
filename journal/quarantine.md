# One bad machine costs time, never the job

2027-01-05

> **Replaced in part.** [One standing for each machine](standing.md) joins these rules with those for links and disks, and excuses silences.

## The problem
Trials from outside showed three ways in which one machine of several ruined a job at 19c4ca3.

| the machine | what happened |
| --- | --- |
| loses a worker every 8 s | It got its blocks back each time: 18 rollbacks, and round 28 of 203 after 151 s. With that machine dead for good the job took 57 s |
| crashes in every callback | It got its blocks back too, and after three crashes the job failed and blamed a block |
| cannot read the input, or hangs in a read | The job failed, or waited for ever. Neither named the machine |

The cause was the same: the protocol knew of machines that are dead and of jobs that are wrong, and of nothing between. A
machine that came back was evicted and admitted in one epoch, and as the emptiest machine it was then given its own blocks.

## The options and the choices

These were settled by the simulator's counterexamples and by argument. No rival was timed, since they differ in whether a
job ends and not in how fast it runs. [The rules](../docs/bad-machines.md) are in the documents.

**The ledger remembers the failures, and not the coordinator.** The coordinator's machine may be the one that flaps (fails and
returns again and again), and a job of 100 ms is over before a launcher has read the coordinator's status. The record holds no
times, so a new coordinator begins each quarantine again. Broken links are still remembered by the coordinator alone: they are
facts about pairs, as seen from one side of a partition.

**An exception evicts the machine.** The alternative is to move just the one block. That needs a replay log inside each
machine, which [we chose not to keep](unit-of-failure.md), and a machine that cannot read one block seldom can read the next.
The price is that a real bug is reported one recovery later.

**The node times callbacks from outside.** A worker that hangs can say nothing, and a block's turn may take less than a
microsecond, which leaves no room for more clocks. The worker already left its block and round in shared memory, for crashes. It
now adds the step and a counter, and the node looks 40 times a second.

**A callback counts as hung by comparison with its peers on other machines.** A fixed limit would have to be set for each job. Workers of one machine
wait for each other's reads, so they hang together and are no evidence for each other. A block that is slow everywhere must finish,
so its limit grows eightfold with each move.

**Quarantine alone does not stop a machine that flaps fast.** Even without blocks, each eviction and admission begins a new
generation and drops the open checkpoint. So its new workers must first last through a probation, a time in which they are running but not yet admitted.

## The same trials afterwards

We ran each once at 166509b, side by side on a busy shared host. Every answer was right. The runs' logs were not kept.

| the machine | now |
| --- | --- |
| loses a worker every 8 s | done in 75 s, with 2 rollbacks; 58 s with that machine dead for good |
| crashes in every callback | done in 1 s, with one replay |
| cannot read the input | done in 14 s |
| hangs in a read | done in 43 s |

The simulator passed 105,000 seeds at that commit, 65,000 of them with a bad machine.

## Wrong guesses

The simulator now has a range of seeds with a machine that flaps, crashes, throws or hangs, mostly for good, and the job must end in
the usual time. It and the tests on real processes found these in the first version:

| wrong guess | what happened | now |
| --- | --- | --- |
| Block, round and step identify a run of a callback | A callback of 25 s was rolled back and run again at once, and was taken for one of 50 s | The worker's mark in shared memory includes a counter |
| A machine's heartbeat says whether it has blocks | A worker in its first load has made no report, so a load that was slow everywhere had no peers, and machines were evicted in turn | The placement says which machines have blocks |
| Only the block that hung needs a longer limit | Its neighbors, just as slow, would each cost another machine | Any call of that round which begins after the eviction gets the longer limit too |
| Any machine's slow run clears the first suspect | With all machines in quarantine, one that hung was given the block again, and cleared itself | Only a slow run on another machine clears it |
| A job fails once its block has failed on every other machine | The only other machine flapped every 50 ms and never reached the block, so a job with a real bug never ended | A machine that has failed four times, or hangs, is no longer waited for |

A longer run, of 60,000 seeds, found three more. A node that restarted more often than the 10 s for which a new coordinator waits
for the members kept taking the role, and no epoch ever recorded its failures; such a takeover now counts as one. Probation was waived
whenever every other machine was in quarantine, even for one crash; now only if none has failed less often. And a machine on probation
was kept out although only it could take the result's second replica.

Three older faults came to light. A coordinator whose node kept restarting took the role back each time, so that a pause never
showed for long enough for the operator to act on it; it now leaves the role to others. A node that restarted every few seconds
counted as a new arrival each time, so a job that was waiting for a missing machine never started. And when a worker crashed, a
sibling could report the broken connection before the node had collected the exit status, and then the crash was put down to
nobody. The node now waits 300 ms for it.
