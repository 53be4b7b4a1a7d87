# Jobs that slide, and outputs in stripes: an independent check

8 January 2027. The check was made by a model that had written none of this code, on 27210844 and on 914204af. It had four cores of a busy host.
**No job under faults gave a wrong answer, lost a commit or showed a part of an output, in 124 trials with 1,382 faults.**
Reading found one wrong answer and one needless refusal, which are fixed. Nobody else has yet read those fixes.
Promises 71 and 79 were broken in three trials, in two ways that lose nothing. Since then D has been fixed, and C in part. Nobody else has read those fixes either, and the seeds were not run again.

## What is promised

| promise | where | verdict |
| --- | --- | --- |
| The answer is that of one loop over the windows. Each counts once, and seams and carries are those of the attempts that count | [sliding](../../docs/sliding.md); invariants 26 to 29 | kept, through 782 duplicates and 551 wrong predictions in the first six runs |
| That also holds for a `combine` that rounds, callbacks that are not deterministic, and teams | the same | kept |
| A commit never falls, is not computed again, and outlasts any one machine with its disk | [promises](../../docs/promise-list.md) 2, 3, 10, 27 and 77 | kept |
| Any number of machines can go on from a commit | [sliding](../../docs/sliding.md) | kept, from four machines to three and six |
| A job that lacks a commit's replicas pauses, and names the blocks | [paused](../../docs/paused.md) | kept, but only one of 17 pauses was compared with the disks |
| A job that is not closed never mixes two launches | [resuming](../../docs/resuming.md) | kept |
| Nothing is committed from a changed copy of the input | promise 88 | kept |
| An output is complete or absent, with each row once and in order, also if its writer dies after the outcome | promises 75, 76 and 78 | kept |
| No machine stores the whole of a large output | [output](../../docs/output.md) | kept: 69 MB at most, for a CSV of 620 MB |
| A resume on all machines writes a striped output again | promises 71 and 79 | **broken** by C and D, and still by a part of C |
| The census, `label` and `map_overlap` give what they gave without sliding | promises 93, 96 and 97 | kept, after B |

The targets for speed and memory were not checked.

## What was found

| | what happened | state |
| --- | --- | --- |
| A | **A wrong answer.** A list with a generator for each block is put back whenever a block is loaded. So in a job that slides, a `load` that drew from `generators[block.id]` got the same numbers in every window | Fixed: only the first window puts it back. See `test_a_generator_for_each_block_gives_each_window_other_numbers` |
| B | A job that slides, and so `map_overlap` on a long record, was refused if a callback only named a variable whose coordinate runs the other way | Fixed: only reading it is refused. See `test_a_variable_that_runs_the_other_way_is_refused_only_if_it_is_read` |
| C | Once an output has been published, a resumed holder of a stripe leaves 2 s after the last sign of a writer. A writer that starts later exits with 1. With `--peers`, machines that are not peers come about 5 s late. Seed 810014 | Fixed for `--peers`: a machine that knows that it holds the result waits for no greeting. See `test_it_is_written_again_by_a_holder_that_is_not_a_peer`. [Open](../bugs/stripe-holders-leave-before-a-late-writer.md) for a writer that is late for another reason |
| D | In such a resume, a writer with one worker that also holds a stripe needs two ports. If `--ports` has none to spare, it exits with 1 and asks for one. Seeds 810033 and 870017 | Fixed: the launcher serves and fetches on one port. See `test_it_is_written_again_by_a_holder_of_a_stripe_that_has_a_single_port` |
| E | A holder that returns alone, after the other has published in its own folder, waits 20 s for the stripes and exits with 1. It offers `--from-start`, and does not say that the output exists | Open. Promise 79 allows the status, so the checker does too |
| F | An eddy that is symmetric about the equator has a `y` of 0 or of 1e-17, by the blocks, and so either polarity. Version 0.1.0 gives the same bytes for the same blocks | open |

## The records

The first seven rows are runs of [the recorded campaign](../../tests/soak/promises/README.md), which has two new workloads. Each ran once.
Their tables were CSV, NetCDF, Zarr and Parquet, and their fields NetCDF and Zarr, each in a folder and in a bucket. A long census was compared with the reference, and its CSV and labels with those of version 0.1.0.

| first seed | build | what ran | trials | faults | outcome |
| --- | --- | --- | --- | --- | --- |
| 810000 | 27210844 | jobs that slide, on 3 to 8 machines, under all kinds of fault | 46 | 456 | C and D |
| 820000 | 914204af | 960,000 rows in a shared folder or bucket, from callbacks that are not deterministic | 13 | 242 | kept |
| 830000 | 914204af | the census in stripes, on 17 machines | 3 | 26 | kept |
| 840000 | 914204af | eleven stories, such as changed input and a lost mount | 11 | 18 | kept |
| 850000 | 914204af | stripes, mostly with lost and damaged disks | 9 | 175 | kept |
| 860000 | 914204af | stripes in jobs that do not slide, and in scripts of several jobs | 11 | 155 | kept |
| 870000 | 914204af | as the first | 31 | 310 | D |
| 0 | 27210844 | `tests/soak/launches.sh --slides`, with 31 edits, 73 kills and 33 pauses | 18 | | right |
| | 27210844 | one machine's copy of the input is edited, or the job is resumed on other numbers of machines | 20 | | right |
| | 27210844 | a CSV of 620 MB on 17 nodes, with the real bounds for stripes. The writer or a stripe's holder is lost with its disk, before or after the outcome | 4 | | the bytes of 0.1.0 |

The script of the last two rows was not kept. Before these runs, `label` gave the same regions and labels with and without sliding, on 40 random fields with gaps in time and empty snapshots.

**The checker rejects a doctored record of each new kind:** a window that counts twice, a seam of another attempt, floats summed in groups, a committed window computed again,
a seam with one copy, a stripe left out, a commit that goes with one disk, and a cell with another label.
In two runs it accepted an older kind. That one set a checksum to 0, which Parquet's empty seal already has. It now adds 1, and the last run accepted none.

A wrong guess: the large catalog at first seemed to differ from the release's, in 70 rows. The release had been run with other blocks, which is F.

## What it did not see

- Stores were searched for a commit's seam, but not for its pieces. Their second copy was tried only by losing disks.
- No run had more than 17 machines, and so none had relays. No Parquet table or CSV in a bucket was larger than a few ranges.
- Seams and carries are compared by digests of 64 bits. A collision matters only where two attempts differ, and was not tried.

## To repeat it

This takes about ten minutes. `BLOCKWORK_TRUTH` may name the `blockwork` of an earlier release.

    tests/soak/promises.sh --seed 880000 --seconds 480 --jobs 8 --workloads "sliding,sliding,long census" --sizes 3,4,5,6,4,8,5 --fault-seconds 20

## Repeated after the fixes
The campaign ran again at 32112a3a, from seed 880000: 74 trials met 864 faults. It kept 58 promises, and reported one breach, of promise 93 in seed 880013.
That catalog differed from the undisturbed one in last digits, as in a latitude of -5.7e-15 for -5.8e-15. The checker was wrong: it made its undisturbed catalog with the default
blocks, and the bytes are promised only for the same blocks. With those, version 0.1.0 gives every digit of the trial's catalog. The checker now passes them on. The campaign was not run again after that.
