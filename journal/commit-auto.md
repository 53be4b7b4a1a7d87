# When `--commit auto` takes a checkpoint

2027-01-05

## The problem
A checkpoint costs in proportion to the blocks' state, and a failure costs the work done since the last one. The first rule (c428cf8)
spent 2% of the run on checkpoints, and took one at least every ten minutes. Until one had been timed, it took a machine to save
40 MB/s, which is what separate machines on a slow network had managed. A reviewer found two ways in which that left a job with no commit:

- With 256 MB on each machine the guessed cost was 6.4 s, so the first checkpoint was due after 320 s. The real cost was a fraction of
  that, but the job could learn so only from a checkpoint.
- Each rollback reset the timer, and so did each new coordinator. A machine whose worker died every 8 s kept the job near its start for ever.

## The choice (3f9aa84)
The rules were chosen by argument, and only the result was measured. They are in `CheckpointPolicy`, which has no clock and knows
nothing of the protocol. In the table, c is the estimated cost of one checkpoint, in seconds.

| rule | when the next checkpoint is asked for | why |
| --- | --- | --- |
| whenever it is cheap | after 50 c | Checkpoints then take 2% of the run, as before. |
| once a minute | early enough to be committed within 60 s, but not before 9 c | To commit once a minute, a job may spend up to a tenth of its time. |
| at the latest | after ten minutes | As before. |
| after one rollback | by the same rules, but the lost work counts as time that has passed | One failure says nothing about the next. |
| after two failures | after sqrt(2 c M) of unsaved work, where M is the mean time between the last four | It is Young's optimum (1974). M grows again once failures stop. |
| after three with no commit between | half as long for each further one | A wrong guess at c must not keep a checkpoint from ever fitting between two failures. |

**The estimate of c** is twice the time that the second replica took, for each byte that was really saved, and the better of the last two
timings counts. A checkpoint under 4 MB ([now 16](spare-machines.md#a-late-death-replayed-up-to-three-windows)) is not timed: it spends its time waiting for disks while the blocks run on. Until one has been timed,
the once-a-minute rule takes the speed to be 200 MB/s. So any job with up to about a gigabyte on each machine gets a checkpoint in its first
minute, and with it a measured cost. With 12 GB it still waits nine minutes.

**What the policy has learned is kept in the coordinator's status, in the ledger.** A new coordinator reads that before it takes
over, and a resumed job finds it in the ledger. The record would have been the wrong place, since it is written too seldom to hold
a running time. `blockwork status` reads the unsaved work there too.

## Measured
We ran three `blockwork node` processes on a busy shared host, once for each cell. The counts matter more than the times. The runs' logs were not kept.

| job | 19c4ca3 | 3f9aa84 |
| --- | --- | --- |
| 256 MB on each machine, 150 s long | no commit | 2 commits |
| 20 s of work; one machine's worker is killed every 8 s | at round 33 of 203 after 155 s and 18 rollbacks, with no commit | done in 70 s, with 8 recoveries and 13 commits |
| the coordinator's node is restarted every 12 s; after 96 s | round 225, 2 commits | round 321, 24 commits |

Machines that keep failing are now also quarantined, which these runs did not have. In the simulator, a job of 20 s in which a machine loses
power every 8 s used to outlast all 100 failures, and now ends within 15.

## Options that were not built
These were set aside by argument, and not measured.
- **Young's interval from the first failure.** The census with one death would then take a costly checkpoint just after its replay, in a
  run that is nearly over. That run's time is the figure that matters most.
- **Only not resetting the timer.** The flapping job would commit once a minute, and save at most 8 s of work each time.
- **Pricing by the slowdown of the rounds.** That is the true cost, but the rounds of a real plan are too unlike each other to compare.

## Wrong guesses
The first version asked for the once-a-minute checkpoint early by twice the time that the last one had taken to commit. With
rounds of 6 s, the simulator showed gaps from 25 to 62 s, because that time depends on how far apart the blocks happen to be. It
now allows for two rounds, or for the longest recent time to commit, if that is more. A round that takes longer than a minute
still cannot be committed sooner than it ends.
