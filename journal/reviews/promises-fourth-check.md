# The promises, checked a fourth time

2027-01-06

A reviewer who wrote none of the code checked [the numbered promises](../../docs/promise-list.md) from outside, with every node as a process of its own, at

    5b6c6f2737a609375f6e3ee3fd9732481f312cc5

and [again](#repeated-after-the-fixes) after some fixes. **No job under faults gave a wrong answer or lost a commit. Four new bugs showed.**
The host had 32 cores, and a load of about 20 to 150.

The [third check](promises-third-check.md) left one promise unchecked, number 134. All of it has now been seen to hold, **but for `make test` from a fresh clone**, which the reviewer did not run.
Many other promises had been tried in only one of their clauses, so the [campaign](../../tests/soak/promises/README.md) has nine new scenes, and runs 39 named tests of the suite.

## What ran

| what | what it met | result |
| --- | --- | --- |
| `promises.sh --seed 490000 --first all --seconds 600 --jobs 5`, without the new scenes | 670 faults in 129 trials; 174,337 callbacks | **Fails** in 3, by B, C and a full disk at the start, which was known. It rejected 142 kinds of doctored record, and accepted none; no record suited two more. |
| `--seed 492000`: six new scenes, and then scripts of the library's calls | 296 faults in 20 trials | **Fails** in 1, by that full disk. |
| the nine new scenes, from seeds 491000 and 491010 | | **One fails**, by A. Three others first failed by mistakes of their own, which were mended. |
| the campaign of the first search, from seed 495000 for 600 s | 390 faults in 49 jobs; 392,862 callbacks | **Fails** in 10: one by D, and nine as below. |
| the 211 reproducers of the first bugs | | 208 gave 0, and none showed its bug. Two are [blinded by their fixes](promises-third-check.md#the-reproducers). `larger_ulimit_v_kills_the_nodes` ran out of time, and gave 0 in a second run. |
| `named_tests.py` | 161 cases, and 23 of the open bugs | 160 pass, and the 23 fail as expected. `test_a_ledger_that_takes_no_writes_is_named` failed since a long `$TMPDIR` took `job.json` over the test's 1 KB. It passes with a short one. |

In those nine jobs a machine exited with 2, since the run had "ended without this machine". Three of the seeds were run again with their records kept. In each, the machine had come back after the end on an empty disk,
for which [cluster.md](../../docs/cluster.md#the-output) gives that status, and which that older checker does not know. The other six were not examined.
It also objects to "give the same command" as the remedy after SIGTERM, which the project's checker accepts.

## What showed

Each was repeated by a script, and passes without its trigger. The causes are by reading.

| | what happens | cause | promises | at 20e6eb89 |
| --- | --- | --- | --- | --- |
| A | With no fault, `--commit auto` makes no commit in a loop whose blocks do not wait for each other: none in 628 s, against 524 with a merge in the loop. | A block that never waits keeps its worker's others from being loaded, so the slowest round stays 0. | 33 | fixed: its scene passes |
| B | A script's writer pauses just after publishing. It and an untouched machine exit with 1 (seed 490108). | [It saves a stale summary over its successor's.](../bugs/a-writer-that-stalls-after-publishing-fails-its-script.md) | 37, 51, 55, 71 | fixed: its script passed at ded31166 |
| C | SIGTERM as a script's `bw.census` starts gives status 1, but names no command that resumes it (seed 490058). | The census has no handler yet, and the script reports only the signal. | 60 | fixed: its script passed at ded31166 |
| D | A script's writer has a folder of its own, and is paused in `finish` until the others are two jobs on. It wakes, and exits with 1: its file "is no longer what this call wrote" (seed 495028). | `check_published` takes its own publication, which the ledger does not have, for a later job's file. | 37, 55, 71 | **still shows**, 2 of 2 |

## Promise 134

| part of `installing.py` | result |
| --- | --- |
| `demo` | Passes from a fresh clone, for an ordinary user on a Debian 12 with no compiler. It named the 34 packages that it asked for. `make test-packages` named 23 more, and installed none when declined. |
| `parts` | All 45 tests of the five builds that lack a part pass. |
| `wheel` | All 10 tests on Debian 13 pass, without root or a compiler. A maintainer had built the wheel from this commit, and that run of `make test-wheel` passed all 22. |
| `test` | **Not run.** `installing.py --record FILE test` does it. |

## Verdicts

"Kept" means that a run put the promise to the test, and saw no breach. Not every clause has been tried even now: no run had a directory without hard links (68), for one.
Bugs that other reviewers found on the same day count only once they have an open page. `BROKEN_BY` in `named_tests.py` matches the pages to promises.

| verdict | promises |
| --- | --- |
| **broken** by A to D alone (3) | 33, 37, 60 |
| **broken** by the 20 bugs that were open (20) | 6, 10, 27, 29, 35, 39, 51, 53, 55, 61, 66, 71, 78, 79, 88, 89, 91, 92, 95, 96 |
| kept (110) | 1, 2, 3, 4, 5, 7, 8, 9, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 28, 30, 31, 32, 34, 36, 38, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 52, 54, 56, 57, 58, 59, 62, 63, 64, 65, 67, 68, 69, 70, 72, 73, 74, 75, 76, 77, 80, 81, 82, 83, 84, 85, 86, 87, 90, 93, 94, 97, 98, 99, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109, 110, 111, 112, 113, 114, 115, 116, 117, 118, 119, 120, 121, 122, 123, 124, 125, 126, 127, 128, 129, 130, 131, 132, 133 |
| kept but for one clause, which was not checked (1) | 134 |

The checker rejected 48 new kinds of doctored record, and accepted none: 35 of the scenes, 12 of the installing, and one of the named tests. The two of `make test` had no record to alter.

## Repeated after the fixes

    20e6eb895a8bda453523bb37e648e52df224b2d7

| what | what it met | result |
| --- | --- | --- |
| `promises.sh --seed 493000 --first all --seconds 240 --jobs 5` | 353 faults in 82 trials | No trial broke a promise. Its closing table was lost, since a file for `--also` was absent; that now fails at the start. |
| eight of the new scenes, from seed 494100 | 28 faults | Pass. |
| `named_tests.py` | 161 cases, and 21 of the open bugs | All 161 pass, and the 21 fail as expected. |

The verdicts below were put together by hand, from these runs and the list of scenes. The reproducers and the installing were not run again, and later commits were not checked.

| verdict | promises |
| --- | --- |
| **broken** by D alone (1) | 37 |
| **broken** by the 16 bugs that were open (19) | 6, 10, 27, 29, 35, 51, 53, 55, 61, 66, 71, 78, 79, 88, 89, 91, 92, 95, 96 |
| no breach showed (113) | 1, 2, 3, 4, 5, 7, 8, 9, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 28, 30, 31, 32, 33, 34, 36, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 52, 54, 56, 57, 58, 59, 60, 62, 63, 64, 65, 67, 68, 69, 70, 72, 73, 74, 75, 76, 77, 80, 81, 82, 83, 84, 85, 86, 87, 90, 93, 94, 97, 98, 99, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109, 110, 111, 112, 113, 114, 115, 116, 117, 118, 119, 120, 121, 122, 123, 124, 125, 126, 127, 128, 129, 130, 131, 132, 133 |
| not checked again (1) | 134 |
