# What a reading of the whole tree found

**Problem.** Before the last audit the code was to be read by someone new to it, as its next maintainer would. An earlier reading had run out
of time and skipped the census's kernels, the cost model, the patterns of merges and the Python engine. The tree is about 55,000 lines.

| option | |
| --- | --- |
| one reviewer reads and mends everything | tried first; it was the reading that ran out of time |
| one reviewer for each folder | cannot see what one layer assumes of another |
| **both: one reads all of the system and only reports, and one for each folder reads it and mends it** | then another reads every change that they made |

## We expected untidiness, and found bugs
The protocol had passed a million simulated runs and the audit, and nobody found a way for it to give a wrong answer. Nor did the census differ from
its definition on any valid input. **The wrong answers were all around the protocol**, where no fault test looks, because they need no fault:

| where | what happened, with exit status 0 | commit |
| --- | --- | --- |
| forking | Workers shared the offset of a file that `main` had opened: 4,067 of 6,464 reads got another worker's bytes. | 200e2ae |
| the C++ API | A `combine` that returned its result had it dropped, so the merge gave the first block's value. | 22a79ae |
| | `block.iteration()` ran 0, 1, 2, 3, 0 in a quiet loop. | 0e48bf7 |
| Python | Masked cells were merged and written as the data under the mask. A change to some kinds of input went unnoticed. | 674990a |
| | `hash()` of a string differed from one real machine to the next. | fc5a1a5 |
| the census's options | `--smooth 010` meant 8, and an empty `--sigma` 0. | 03b5516 |
| the launcher | The answer could not be printed, and the job still succeeded. | c5f5958 |
| | A program that ran several jobs of one plan under `blockwork node` got the first one's result for all. | 922b2ae |

One more lost saved work: `blockwork restart`, given while the ledger was silent, dropped a healthy job's commit (1e6880a). Two could hold a job up for
ever: a failure whose message was too long for the ledger (4066b99), and [a copy that had become whole again](simulator.md#found-by-reading).

So we looked again, by experiment, in the two places that had yielded most. [quiet-mistakes](quiet-mistakes.md) has what an analyst's plausible programs
showed, and [operators](operators.md) what an operator's commands did. The second search found about as much as the first, so **we do not think that
this kind of mistake is exhausted.** Several crossed layers, and only the reviewer who read everything saw those.

## What was reshaped
- The coordinator no longer includes the worker's or the node's headers. What the three share lies directly in `src/protocol`.
- The launcher was one file with three jobs. It is now the launch, the watch and the delivery.
- Three parsers of numbers, two owners of file descriptors and two ways to make a file appear by rename are one each. The last is now public, as `write_by_rename`.
- Several words with two meanings now have one (`Outbox`, `Roll`, `Area`, `Snapshot`), and the [glossary](../docs/glossary.md) lists ours.

## What it cost in speed
Nothing that we could measure. Seconds, as the median (worst) of three runs in turn on an idle virtual machine of 32 cores. The census is of 4.3 GB,
cut 16,1,8,8. Catalogs were the same to the byte, and the drills' answers equal, in both versions; they were not compared with the references again here.

| | 92a6c01, before | b977d2d, after the first search |
| --- | --- | --- |
| census, `--smooth 8`, 4 machines of 4 workers | 0.84 (0.93) | 0.87 (0.89) |
| `--smooth 240`, 8 machines of 1 | 11.6 (12.4) | 10.4 (11.1) |
| the same, and m0 stops silently at round 40 | 13.3 (15.5) | 12.0 (14.0) |
| drill FINE, 300 rounds | 2.94 (3.02) | 2.99 (3.09) |
| trivial job | 0.067 (0.076) | 0.074 (0.077) |

The long census was faster in all three pairs. No kernel's loop was changed, so we do not know why, and claim no gain.

The last audit raised a doubt: on separate machines its small censuses ran for a median of 0.70 s, where the audit before it had 0.40 s. So we timed the audited
code too, on another idle machine, and added that census on `blockwork node`. It is no slower, and the gain above is gone. We put both down to the machines.

| | 92a6c01, before | ae0fd94, audited |
| --- | --- | --- |
| census, `--smooth 8` | 0.77 (0.80) | 0.73 (0.81) |
| `--smooth 240` | 8.4 (8.9) | 8.4 (8.8) |
| the same, and m0 stops silently at round 40 | 9.9 (10.2) | 10.0 (10.5) |
| drill FINE, 300 rounds | 2.83 (2.95) | 2.81 (2.90) |
| trivial job | 0.061 (0.062) | 0.065 (0.069) |
| five of the audit's censuses, on 8 nodes of one host with a directory for the ledger | 1.40 (1.42) | 1.40 (1.41) |

## Left as it is
- A state of 4.3 GB in one block had three live machines evicted in turn while it was first saved, on a busy host. The answer was right; the cause was not found.
- `Result::schedules` repeats part of `Result::merges`, `spread` and `lap` each have two meanings, and cores are counted in three ways.
- `--commit` and `--recovery` are not compared between machines. A mismatch costs only time.
- `reference/census.py` misses NetCDF's default fill for 64-bit integers. We follow the definition, and keep the reference as it was given.
