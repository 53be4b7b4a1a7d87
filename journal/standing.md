# One standing for each machine, and one watcher of workers

2027-01-05. This page changes parts of [the page on quarantine](quarantine.md) and of [the one on blocked workers](blocked-worker.md).

## The problem, and how we knew
A reviewer counted seven back-offs that each answered, or delayed the answer to, one question: may this machine be given work? Each had its own counter, its own limit
on doublings (7, 10, 10, 12, 16, none) and its own durations. Three classes judged a worker from the same shared memory, and one of them was in the runtime. The simulator did not
run that one: it imitated its verdict with a timer.

A faster failure detector also makes more mistakes. At 8436f47 a second eviction for silence put a healthy machine in quarantine, and a fourth on probation.

## What we chose
**The detectors stay, and only report incidents.** They read different evidence, so there was nothing to merge in them. `MachineHistory::add` turns any incident into a quarantine, from one table.
`Standings::of` then says what the machine may be given. Broken links, full stores and starvation use the same history, but in the coordinator's memory, since they may be true of only one side of a partition.

| before | now |
| --- | --- |
| a quarantine, doubling in `Health::add` | the one rule |
| a probation, with a doubling and two durations of its own | a fortieth of the quarantine. For a machine that flaps, that gives the same 1, 2, 4 s |
| `LinkMonitor::avoid` and `keeps_failing`, also used for full stores | the incidents `cut_off` and `store_full` |
| a straggler was kept from blocks by a false entry among the speeds, and had a counter of its own | the incident `starved` |
| three waits that are about the job and not about a machine: the next move, the next store for a result, the next verdict on a hang | they remain, and call the one function `back_off` |

**A silence is excused three times.** When a machine is evicted, nobody knows whether it has died. So the silence is noted and not counted, and the question is settled when the machine is admitted:
if a new node process comes back, it was a loss after all. We considered two simpler rules. Never to count silences would let a machine that pauses every few seconds cause rollbacks for ever.
To excuse three evictions of any kind would let a machine that keeps rebooting cost four rollbacks, where we promise two.

An excused machine gets blocks as any newcomer does: at the next move, if that repays its commit. We wanted that within a second of its return, and **that is met only while the replay is short.**
These are the seconds from its admission to its first blocks, in a loop on four simulated machines, of which one is paused three times (`SilentMachine.*`, three seeds).

| | first return | second | third |
| --- | --- | --- | --- |
| with the silences excused | 2.8 to 3.2 | no blocks before the third pause | 2.8 to 4.0 |
| **and with the three changes below** | 0.86 to 0.98 | 2.2 to 2.9 | 1.2 to 5.3 |

A worker now keeps its timings through an epoch that leaves its blocks alone. An idle machine is reason enough for a move after three iterations, not six. And a recovery clears the back-off of moves.
What remains is that blocks move only at a commit, and none is made until the replay has caught up. In a job with no loop, or where one more machine gains less than 4%, the machine stays without blocks until the next recovery.

**`WorkerWatch` gives all four verdicts.** The host only hands it samples, so the simulator now runs the real verdict on a stopped worker. A worker whose beats cease without a signal, as in a frozen
control group, is now given up after the same 30 s as a blocked one, where it was 20 s.

## Durations
The sections of `timeouts.hpp` on checkpoints, disks, workers, failing machines and memory had 48 named durations, and have 19. They went in two ways, of unequal worth. About half were replaced by another that
measures the same thing: for example, an idle worker had three periods of 200 to 250 ms, and now has one. The rest are now stated as a multiple of the duration that they had to stay in step with, at the place where they are used.
Those are still numbers that we chose, but they can no longer fall out of order.

## The gate
The simulator passed 40,000 seeds with a bad machine and 10,000 without, none of which failed on the way. Needless evictions have not been counted on separate machines.
One new assertion of the chunk cache was too strict: a test pins entries that hold nothing, which is harmless.
