# The promises, checked a second time

2027-01-06

A reviewer who wrote none of the code checked [the numbered promises](../../docs/promise-list.md) from outside, with [tests/soak/promises](../../tests/soak/promises/README.md), at

    2641e33c95cbe3b043e6881031c98527df4f282d

This repeats the check:

    tests/soak/promises.sh --seed 460200 --first all --seconds 600 --jobs 5

**It ends with status 1. No run computed a wrong answer. But a fault can fail a script for good, two machines exited with 0 beside a stale catalog, and a restored ledger cost a commit.**
The host had 32 cores, and a load of about 80 to 120 where it was looked at. Every node was a process of its own.

## The run

[The first check](promises-on-the-merged-fixes.md) left 36 promises unchecked. There are now 31 scenes, each of which sets up what a promise speaks of, and only 134 is left.
The run made 121 trials: 23 of the recording job, 8 of the census, 8 of a script of the library's calls, and 82 scenes and stories, among them the census of four real data sets through a death.
The largest had 210 machines. The ledger was a directory in 50, a bucket in 50, and etcd in 21. They recorded 171,424 callbacks, 14,475 statuses and 1,192 launchers.

| faults | count |
| --- | --- |
| a machine or its node dies, moves, returns with other workers, starts late, or gets SIGTERM | 122 |
| a machine, its node, its launcher or a worker pauses | 86 |
| a worker is killed; a machine is slow, throws, or has a twin | 16 |
| a partition, the loss of some kind of packet, or a slow link | 147 |
| garbage, packets that are repeated or altered, or another secret | 8 |
| the ledger is cut off, paused, killed, absent, old or used again, or its disk hangs or is lost | 41 |
| everything is killed, stopped or paused | 37 |
| a machine returns with an empty, old, corrupt or unmounted disk | 97 |
| a store is wiped under its live node | 7 |
| a disk hangs or gives errors | 33 |
| a disk is full or nearly so, or the output's folder is full | 52 |
| unsynced writes are dropped, on one machine or on all | 33 |
| a mount is lost, the input is changed, or its server is silent or unreliable | 15 |
| writes to a bucket are kept back | 21 |
| an output is edited or deleted, or a staged piece is spoilt | 10 |
| a clock jumps, or the file system caches and has no locks | 13 |
| **in all** | **738** |

The checker rejected 140 kinds of doctored record, and accepted none. No sound record suited four more. Three of those are of the scene `one_machine_outlives_a_job`, whose real record it rejects.
The fourth, another catalog on a used ledger, is what really happened in seed 460233.

## What showed

The causes are by reading. Seeds below 460200 are of an earlier run, of 114 trials and 671 faults on the code of f235e2e4.

| kind | what happens | cause | repeats | promises |
| --- | --- | --- | --- | --- |
| failure | A job of a script ends with one machine alive. Machines that are started again in the next job say that the input has "changed while it was being read", and all exit with 2. In seed 460078 the job was done, and was never delivered. | A later job's count of machines is that of the survivors. With one, a new process stamps files by their inodes, and the index has stamps of their contents. | `--first one_machine_outlives_a_job`; a script showed it 3 of 3, and passed with two survivors | 8, 51, 53, 55, 61 |
| other | In the same later job, status says `saving` with one disk. | The same count. | 2 of 2, and the control passed | 31, 121 |
| wrong status | The input is overwritten with its old size and time, and the job is started again on its used ledger within a minute. The peers are refused, but the other machines exit with 0, and the catalog is the old one. | A machine that a peer had served takes the first launch's index from the registers. | `--seed 460233 --first reused_ledger`, 4 of 4; passes without peers | 70, 92 |
| lost commit | A ledger that is restored from about half a second before a stop is accepted, and round 12 falls back to 6. | Caveat F: the machines' copies of the record lag. | seed 460279, twice; no control | 10, 27, 66 |
| refusal | A launcher is killed while its own etcd starts. The directory then serves neither the same command nor `resume`. | `etcd/` is made before `job.json`. | seed 460260; a script showed it 2 of 2, and its control passed | 61; the checker also names 7, 71, 78 |
| other | All five machines were given `--from-start`, and all ignored it. The job had been killed half a second after it began. | A machine without a copy of the record takes the job for resumed by others. | seed 460287; **not in three repeats** | 62 |
| refusal | With outputs on the machines' own disks, a machine that returns calls one gone, or no longer what the call wrote. | [Known](../bugs/resume-takes-an-output-on-another-disk-for-gone.md); the second message is new. | seeds 460046, 460250, 460280 | 71 |
| refusal | A machine whose disk is full between two jobs exits with 2. The others go on. | It cannot make the next job's directory. | seed 460086, once | 71 |

Two breaches are taken for the harness's own:

- In seed 460248 a node died unexpectedly. The fault `kill_worker` had struck that machine during `bw.census`, whose processes lie one level deeper, so it most likely killed the node. That is not mended.
- Three trials of the earlier run gave `resume` a damaged `job.json`. The harness had corrupted that file, or had put it back without a sync before it cut the power. It now syncs an old disk, and gives a corrupted one the whole command.
  **Nobody else has checked that change.**

Two scenes allow more than a strict reading would. A launcher that waits for the ledger may die of SIGTERM or SIGINT, and need not exit with 1. A full link may cost one eviction.

## The other runs

| run | at | what it met | result |
| --- | --- | --- | --- |
| the first campaign, for 600 s from seed 461000 | f235e2e4 | 367 faults in 56 jobs | **Fails** as in the first check: a machine that finds the job ended without it exits with 2 (8 jobs), and one message names "the same command" |
| `tests/soak/audit.sh` | f235e2e4 | 178 faults in 10 jobs | `test_limits.py` passes. `trials.py` **fails** in 8, with the signs of the two known bugs of the samples of C++ callbacks |
| `tests/audit/local_series.py` | 2641e33c | 131 faults in 377 jobs | **Fails**, with the same signs and the same status 2. Two jobs paused in round 0 and named no blocks, and one stood still for 61 s. That fits the new wait for a second store, but was not examined |
| random plans of every step and loop, with callbacks and conditions that are not deterministic, on local machines | f235e2e4 | 912 faults in 282 jobs | 281 were right. One was still committing when its 150 s ran out |
| `make demo` in a fresh clone | 2641e33c | | passes |
| `make test-wheel` in a fresh clone | f235e2e4 | | The wheel builds, and 11 tests pass. The 11 for Debian 11 did not run: the reviewer had set a `TMPDIR` that the root lacked |

## After the next fixes

At deef9b2f, `--seed 460400 --first all --seconds 0` ran each scene and story once, with no random trials. Its 43 trials met 83 faults, and showed no breach.
The first bug above was gone. Of the second, status no longer says `saving`, but `commits` still rises with one disk. The stale catalog, the restored ledger and the etcd in the way still showed.
The verdicts below are those of 2641e33c.

## Verdicts

"Kept" means only that the run put the promise to the test, often in one form and not in every clause, and saw no breach. Bugs that other reviewers found on the same day are not counted here.

| verdict | promises |
| --- | --- |
| **broken**, as above (16) | 7, 8, 10, 27, 31, 51, 53, 55, 61, 62, 66, 70, 71, 78, 92, 121 |
| **broken** only by the bugs that were open in `journal/bugs` (11) | 6, 35, 72, 73, 83, 88, 89, 91, 95, 96, 117 |
| kept (106) | 1, 2, 3, 4, 5, 9, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 28, 29, 30, 32, 33, 34, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 52, 54, 56, 57, 58, 59, 60, 63, 64, 65, 67, 68, 69, 74, 75, 76, 77, 79, 80, 81, 82, 84, 85, 86, 87, 90, 93, 94, 97, 98, 99, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109, 110, 111, 112, 113, 114, 115, 116, 118, 119, 120, 122, 123, 124, 125, 126, 127, 128, 129, 130, 131, 132, 133 |
| not checked (1) | 134: `make test`, `make test-source` and half of `make test-wheel` were not run |

The tests of all 18 open pages were run at that commit, and failed as expected. The reviewer matched the pages to promises by reading:

| page | promises |
| --- | --- |
| [a-bare-page-that-is-always-cut-drops-snapshots](../bugs/a-bare-page-that-is-always-cut-drops-snapshots.md) | 6, 91 |
| [a-map-that-a-helper-fills-is-taken-for-input](../bugs/a-map-that-a-helper-fills-is-taken-for-input.md) | 51, 61 |
| [a-resume-runs-callbacks-of-committed-rounds-again](../bugs/a-resume-runs-callbacks-of-committed-rounds-again.md) | 27 |
| [a-sample-refuses-a-job-that-is-not-deterministic](../bugs/a-sample-refuses-a-job-that-is-not-deterministic.md) | 35, 61, 71 |
| [a-store-opened-before-the-import-is-judged-by-its-dates](../bugs/a-store-opened-before-the-import-is-judged-by-its-dates.md) | 6, 89 |
| [census-of-a-copy-strands-the-next-job](../bugs/census-of-a-copy-strands-the-next-job.md) | 55, 83 |
| [chunks-of-a-store-that-the-job-does-not-know-are-land](../bugs/chunks-of-a-store-that-the-job-does-not-know-are-land.md) | 6, 88 |
| [count-of-a-group-without-cells-differs-from-xarrays](../bugs/count-of-a-group-without-cells-differs-from-xarrays.md) | 95 |
| [map-overlap-misses-a-long-reach-in-few-places](../bugs/map-overlap-misses-a-long-reach-in-few-places.md) | 6, 96 |
| [program-of-a-callback-outlives-a-killed-launcher](../bugs/program-of-a-callback-outlives-a-killed-launcher.md) | 72 |
| [restored-backup-cannot-be-resumed](../bugs/restored-backup-cannot-be-resumed.md) | 10, 61 |
| [resume-misses-a-setting-inside-a-package](../bugs/resume-misses-a-setting-inside-a-package.md) | 6, 92 |
| [resume-mixes-two-values-captured-in-cpp](../bugs/resume-mixes-two-values-captured-in-cpp.md) | 6, 92 |
| [resume-mixes-what-a-callback-looks-up](../bugs/resume-mixes-what-a-callback-looks-up.md) | 6, 92 |
| [resume-takes-an-output-on-another-disk-for-gone](../bugs/resume-takes-an-output-on-another-disk-for-gone.md) | 53, 55, 61, 71 |
| [slow-copy-lands-on-a-later-store](../bugs/slow-copy-lands-on-a-later-store.md) | 6, 78 |
| [stalled-leader-runs-the-scripts-end-too](../bugs/stalled-leader-runs-the-scripts-end-too.md) | 117 |
| [status-waits-for-a-hung-ledger-disk](../bugs/status-waits-for-a-hung-ledger-disk.md) | 73 |

## Two leads, followed up

- The ignored `--from-start` of seed 460287 [was a bug](../bugs/from-start-is-ignored-without-a-copy-of-the-record.md), and is fixed. Its case was made by hand; the seed was not run again.
- A machine whose disk has no room for the next job's directory does exit with 2, and says "No space left on device". It never joins that job, and a first job is refused in the same way, so this was left as it is.
  With one of three disks out of inodes, the others gave the right answer. With all three, all exited with 2, and `resume` gave the right answer once there was room.
