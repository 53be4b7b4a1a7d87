# The promises, checked after relays, peers, spare machines and sealed outputs

A reviewer who wrote none of the code made this check on one host of 32 cores, in network namespaces. Other work ran beside it, and the load average was between 120 and 420.
It follows [the check of 75ec6d93](interim-audit.md). **No job gave a wrong answer or lost a commit. One seed of the simulator in 200,000 found a job that never ended, and that is fixed.**

## The job that never ended (seed 73011577)

One of four machines was gone, and a lasting partition separated m1 from m2. All blocks were on m2, and half of their saved states were only on m1. The coordinator reached both.
Of the two ends of a broken link it evicts the one that has met more partitions, and that was m1. But m1 had no blocks, so its eviction moved nothing. It joined again, m2 asked it
again, and this went on every 8 s for as long as the run lasted. That broke the promise that a job finishes once machines that reach each other have every block.

Since 43548326, a machine that is restoring a shard, and has been partitioned from all of its holders, is evicted first. Its blocks then go to a machine that may reach one.
We did not simply prefer the end that has blocks, because a holder with a bad network would then get each of its peers evicted in turn.
The tests are `Story.AMachineThatCannotReachTheLastHolderGivesUpItsBlocks`, which repeats the seed, and `LinkMonitor.AMachineThatReachesNoHolderGoesBeforeOneWithAWorseHistory`.
The fault was seen only in the simulator.

## The runs

Each was made once. Those on 43548326 repeat the check after the fix. The series are those of [tests/audit](../../tests/audit/README.md), named by their lanes.
On 40 machines, heartbeats passed through relays, and about 12 machines were peers that the others found in the ledger. The series' partitions cut UDP too.
"With a bucket" means that the ledger and the catalogs of `bulk` were in versitygw.

| run (seed) | commit | jobs | faults | deaths | pauses | workers | partitions | disks | all killed | other | of the writer | takeovers | longest stall (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| single jobs, 5 machines | 2023cb13 | 10 | 180 | 22 | 10 | 15 | 63 | 47 | 8 | 15 | 0 | 60 |  |
| output campaign | 2023cb13 | 37 | 330 | 41 | 26 | 25 | 101 | 44 | 8 | 85 | 0 | 70 |  |
| cells, more-cells, bulk on 8 (1) | 2023cb13 | 388 | 140 | 29 | 16 | 13 | 41 | 36 | 5 | 0 | 0 | 44 | 22.8 |
| windows, more-windows, files, drills on 8 (5) | 2023cb13 | 240 | 134 | 33 | 12 | 13 | 41 | 33 | 2 | 0 | 4 | 33 | 20.7 |
| bulk on 6, with a bucket (3) | 2023cb13 | 207 | 30 | 7 | 2 | 1 | 5 | 13 | 2 | 0 | 7 | 6 | 14.6 |
| cells, files on 40 (2) | 2023cb13 | 43 | 68 | 16 | 7 | 6 | 19 | 19 | 1 | 0 | 7 | 6 | 16.6 |
| windows, bulk on 40, with a bucket (4) | 2023cb13 | 52 | 70 | 16 | 5 | 5 | 19 | 21 | 4 | 0 | 13 | 18 | 24.7 |
| more-cells, files on 40 (6) | 0215b931 | 41 | 67 | 16 | 5 | 5 | 18 | 21 | 2 | 0 | 6 | 17 | 19.7 |
| single jobs, 5 machines | 43548326 | 10 | 180 | 20 | 13 | 11 | 68 | 49 | 9 | 10 | 0 | 79 |  |
| cells, more-cells, bulk on 8 (1) | 43548326 | 341 | 134 | 36 | 15 | 12 | 34 | 32 | 5 | 0 | 0 | 52 | 30.8 |
| cells, bulk on 40 (7) | 43548326 | 42 | 65 | 13 | 6 | 4 | 16 | 24 | 2 | 0 | 0 | 11 | 33.7 |
| **in all** | | **1,411** | **1,398** | **249** | **117** | **110** | **425** | **339** | **48** | **110** | **37** | **396** | |

*Workers* were killed or stopped. *Disks* came back old, empty or corrupt, or stayed gone. *Other* faults are those of etcd's members, full and slow disks, and clocks that jump.
The writer's faults are counted under their kinds too; in the single jobs and the campaign they are not told apart. A third of the series' faults of one machine are aimed at the coordinator.

**The series of seed 4 exited with status 1.** It breached no promise, but a series of 360 s must meet 100 faults, 10 of them in a move, and its two lanes met 70, none in a move.
It was not run again. The series of 240 and 300 s are not held to those counts, and no single series on 40 machines reached 100.

| also run | commit | result |
| --- | --- | --- |
| the simulator, 200,000 seeds from 73000001 | 2023cb13 | **one failed**, as told above |
| all of those seeds again | 43548326 | passed |
| 200,000 seeds of publishing, and as many of fetching | 2023cb13 | passed |
| `false_alarms.sh`: 20 runs each of packet loss, a full link, slow first packets and a busy core | 2023cb13 | **no healthy machine was evicted**. There were 6 needless takeovers, in 5 of the 10 runs on a full link with a deep queue, and none led to a recovery |
| 64 doctored records | 2023cb13 | each was rejected for the right reason |
| the stories, the unit tests and `test_partitions.py` | 43548326 | passed |

## What the audit had stopped reaching

- **The writer's faults waited for a file that no longer appears**, since a draft now has no name. They follow the writer's log instead.
- **No machine could become a peer**, because a lane had too few ports to spare one. A lane now has 100.
- Nothing looked for staging areas that were left. The checker now does, and has a doctored record for it.
- No series could use an object store. `local_series.py --bucket` does.

The first series on 8 machines ran without these changes, and those of seeds 2 and 3 without the search for staging areas.

## The verdicts

| promise | from | verdict |
| --- | --- | --- |
| Killing, pausing, cutting off or restarting a machine may cost time, never a right answer | README, promises | kept |
| A merge takes every block once and in order, sums follow one fixed tree, and loops follow merged values | promises 1, design | kept |
| A commit is on two machines, survives one failure, is never taken back, and is not run again | promises 2 | kept, but no unsynced write was dropped outside the simulator |
| A block gets exactly the messages of its round, and a quiet loop calls only blocks that received some | promises 3 | kept |
| A job without some blocks pauses, names them, goes on by itself, and gives no partial answer | promises 4 | kept |
| Once faults end or stop changing, the job finishes | promises | **broken in one simulated run, and fixed.** Every real job finished |
| A machine with an old, empty or corrupt disk catches up before it votes or answers | design, promises | kept: it restored no wrong state, its status took nothing back, and no takeover lost a commit |
| Input that is not re-readable is saved before round 1, and other input is never shown as a commit | design | kept |
| Two machines can give the result again, or the job says that only one can | design, promises | kept |
| A callback that is not deterministic gives no mixed answer | promises | kept |
| Each window's cells come once, and a merge along axes takes its own group in order | windows | kept |
| A CSV has each row once and in order, and a field each cell's value, whatever befalls the writer | output | kept, in folders and, for a CSV, in a bucket |
| An output has its name only when it is whole and the job is done, and then it stays | output | kept |
| A job that ends well removes its staging area | output | kept |
| A job replaces only a sealed output, and a resume checks it against the ledger | output | no fault made a resume refuse the job's own output. The refusals are not in the record: `test_replacing.py` and the resumes of `python/test_faults.py` passed on 0215b931 |
| The ledger may be in an object store | ledger | kept, with a store that never failed |
| A dead relay or peer costs only time | architecture, cluster | kept, as far as chance chose them. No fault was aimed at one |
| A healthy machine is not evicted | promises | kept. Besides `false_alarms.sh`, each of the series' 642 logged evictions for silence came during a fault that named it, or within 20 s of one |
| No fault crashes a process, and status answers within 2 s | promises | kept: 1.5 s at most |

## Seen and left

- A healthy coordinator is still [replaced on a congested link](../../docs/audit.md#not-fixed).
- In a job of 40 machines that were all killed and started again, the former peers began at once and the others 4.5 s later, which is their wait for a peer that does not answer.
  That job had the longest stall, of 33.7 s. It met several more faults, and for 12 s of it too few machines had come for it to begin.

## Where the runs departed from the recipe

- The files were smaller than usual (8,4,256,512), and were deflated with Python, since the host lacks `nccopy`.
- The checker of seed 5 would have taken too long over 154 files of labels, and was stopped after the jobs had ended. It was run on the same record,
  and asked the reference once for each distinct set of values. The exit statuses of the lanes' own scripts were lost by that.

## What it does not cover

- Later commits, separate machines, a real loss of power, and more than 40 machines.
- Faults of the object store itself, input from one, and the directory ledger.
- That a spare machine is the one that takes over, how soon a death is noticed, and which side of a partition goes on.
- Spilling, callbacks that hang or crash, damaged input, other accounts, Python under faults, Slurm, real models' files, and the design's bounds on memory, cost and traffic.
  [The audit's page](../../docs/audit.md#promised-but-left-to-other-tests) names their tests.
