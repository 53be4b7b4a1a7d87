# Review: a reading of the whole tree

2027-01-04

## What was done
Before the last audit, we wanted the code to be read by someone who was new to it, as its next maintainer will be. The tree had
about 55,000 lines. An earlier reading had run out of time, and had skipped the census's kernels, the cost model, the patterns of
merges and the Python engine.

| how to organize it | verdict |
| --- | --- |
| One reviewer reads and fixes everything. | We tried this first. It was the reading that ran out of time. |
| Each folder has its own reviewer. | Nobody then sees what one layer assumes of another. |
| **Both: one reviewer reads the whole system and only reports, and one for each folder reads it and fixes it.** | Another reviewer then reads every change that they made. |

## We expected untidiness, and found bugs
The protocol had passed a million simulated runs and the audit, and nobody found a way for it to give a wrong answer. Nor did the
census differ from its definition on any valid input. **The wrong answers all lay around the protocol.** No fault test looks
there, because they need no fault.

| where | what happened, with exit status 0 | commit |
| --- | --- | --- |
| forking | Workers shared the offset of a file that `main` had opened, so 4,067 of 6,464 reads got another worker's bytes. | 200e2ae |
| the C++ API | If a `combine` returned its result, that was dropped, so the merge gave the first block's value. | 22a79ae |
| | In a quiet loop, `block.iteration()` counted 0, 1, 2, 3, 0. | 0e48bf7 |
| Python | Masked cells were merged and written as the data under the mask. A change to some kinds of input went unnoticed. | 674990a |
| | `hash()` of a string differed from one real machine to the next. | fc5a1a5 |
| the census's options | `--smooth 010` meant 8, and an empty `--sigma` meant 0. | 03b5516 |
| the launcher | The job succeeded even if its answer could not be printed. | c5f5958 |
| | A program that ran several jobs with the same plan under `blockwork node` got the first one's result for all of them. | 922b2ae |

One more bug lost saved work. If `blockwork restart` was given while the ledger did not answer, it dropped the commit of a healthy
job (1e6880a). Two others could hold up a job for ever: a failure whose message was too long for the ledger (4066b99), and
[a damaged replica that had become whole again](../simulator.md#found-by-reading).

So we searched again, this time by experiment, in the two places that had yielded most. [Quiet-mistakes](../quiet-mistakes.md) has
what an analyst's plausible programs showed, and [operators](../operators.md) has what an operator's commands did. The second
search found about as much as the first, so **we do not think that we have found all mistakes of this kind.** Several of them
crossed layers, and only the reviewer who read everything saw those.

## What was reshaped
- The coordinator no longer includes the headers of the worker or the node. What the three share lies directly in `src/protocol`.
- The launcher was one file with three jobs. It now has one file each for launching the job, watching it and delivering its output.
- There were three parsers of numbers, two classes that own a file descriptor, and two ways to make a file appear by a rename.
  There is now one of each. The last is public, as `write_by_rename`.
- Several names that had two meanings were left with one (`Outbox`, `Roll`, `Area`, `Snapshot`), and we began the [glossary](../../docs/glossary.md).

## What it cost in speed
It cost nothing that we could measure. The figures are seconds, as the median (and the worst) of three alternating runs on an idle
virtual machine of 32 cores. The census is of 4.3 GB, with `--blocks 16,1,8,8`. The two versions gave the same catalogs to the
byte, and the same answers to the drills. We did not compare those with the references again.

| | 92a6c01, before | b977d2d, after the first search |
| --- | --- | --- |
| census, `--smooth 8`, 4 machines of 4 workers | 0.84 (0.93) | 0.87 (0.89) |
| `--smooth 240`, 8 machines of 1 | 11.6 (12.4) | 10.4 (11.1) |
| the same, and m0 hangs at round 40 | 13.3 (15.5) | 12.0 (14.0) |
| drill FINE, 300 rounds | 2.94 (3.02) | 2.99 (3.09) |
| trivial job | 0.067 (0.076) | 0.074 (0.077) |

The long census was faster in all three pairs of runs. No kernel's loop had been changed, so we do not know why, and we claim no gain.

The last audit made us suspect a slowdown. On separate machines its small censuses took a median of 0.70 s, where those of the
audit before had taken 0.40 s. So we also timed the audited code, on another idle machine, and added that census under
`blockwork node`. The code is no slower, and the gain above is gone. We attribute both differences to the machines.

| | 92a6c01, before | ae0fd94, audited |
| --- | --- | --- |
| census, `--smooth 8` | 0.77 (0.80) | 0.73 (0.81) |
| `--smooth 240` | 8.4 (8.9) | 8.4 (8.8) |
| the same, and m0 hangs at round 40 | 9.9 (10.2) | 10.0 (10.5) |
| drill FINE, 300 rounds | 2.83 (2.95) | 2.81 (2.90) |
| trivial job | 0.061 (0.062) | 0.065 (0.069) |
| five of the audit's censuses, on 8 nodes of one host with a directory for the ledger | 1.40 (1.42) | 1.40 (1.41) |

## What was left as it was
- On a busy host, a state of 4.3 GB in one block got three live machines evicted in turn while it was first saved. The answer was
  right, and we did not find the cause. ([It has since been found](../saving.md#why-a-block-of-43-gb-got-live-machines-evicted).)
- `Result::schedules` repeats part of `Result::merges`, the names `spread` and `lap` each have two meanings, and cores are counted in three ways.
- Machines do not compare their `--commit` and `--recovery` options. A mismatch costs only time.
- `reference/census.py` misses NetCDF's default fill value for 64-bit integers. We follow the definition, and keep the reference as it was given to us.
