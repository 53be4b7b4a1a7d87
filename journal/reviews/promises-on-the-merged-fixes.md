# The promises, checked on the merged fixes

2027-01-06

A reviewer who wrote none of the code checked [the numbered promises](../../docs/promise-list.md) from outside, with [tests/soak/promises](../../tests/soak/promises/README.md) and the parts of `tests/soak/audit.sh`, at

    26ce2a1742a7bb7833c98b02c74d6ec6976998b4

The reproducers of the known bugs, and the campaign that first checked c3405da, ran earlier, at

    fc05918deea62b082dea422342ad2f000f27d48a

**No run showed a wrong answer or a lost commit. But a resumed script can hang, a sound machine can be refused, status can block, and `tests/soak/audit.sh` fails.**
The host had 32 cores, and a load of about 90 to 320.

## The run

`tests/soak/promises.sh --seed 450000 --seconds 600` was run once, and ended with status 1 for promise 73. Every node was a process of its own.
It made 31 trials on 3 to 40 machines: 10 of the recording job, 3 of the census on files, 3 of a script of the library's calls, and 15 stories. The ledger was a directory in 10, a bucket in 13, and etcd in 8.
They recorded 66,854 callbacks, 3,261 statuses and 362 launchers.

| faults | count |
| --- | --- |
| a machine or its node dies, moves, returns with other workers, or gets SIGTERM | 33 |
| a machine, its node or its launcher pauses | 30 |
| a worker is killed | 3 |
| a partition, the loss of some kind of packet, or garbage | 68 |
| the ledger is cut off, paused or absent, its disk hangs, or a member loses its disk | 9 |
| everything is killed, stopped or paused | 12 |
| a machine returns with an empty, old or corrupt disk | 39 |
| a store is wiped under its live node | 1 |
| a disk hangs or gives errors | 8 |
| a disk is full or nearly so, or the output's folder is full | 15 |
| unsynced writes are dropped, on one machine or on all | 8 |
| a mount is lost, or the input is changed | 5 |
| a ledger is used again | 2 |
| writes to a bucket are kept back | 7 |
| an output is edited or deleted | 2 |
| **in all** | **242** |

The checker rejected 43 kinds of doctored record, and accepted none. No record suited the other seven: two for a loss of power, two for a pause, and one each for a wiped store, a resumed script and a used ledger.

## The other runs

| run | what it met | result |
| --- | --- | --- |
| the first campaign, for 600 s from seed 440000 | 629 faults in 48 trials of 3 to 70 machines, with 84 jobs | **Fails**: promise 71 in 13 jobs, and 60 in 2. Six of its seeds were run again to get their records. |
| `test_limits.py`, timed | | All 7 pass. |
| `tests/audit/trials.py` | 176 faults in 10 jobs | **Fails** in 9. |
| `tests/audit/local_series.py` | 93 faults in 47 jobs | **Fails**, and says that the faults were too few to be sure. |

The last three are what `tests/soak/audit.sh` runs. To save time, `trials.py` ran beside the other two.

## What showed

| kind | what happens | cause | promises |
| --- | --- | --- | --- |
| hang | A script writes its outputs to each machine's own disk. After a resume, [two machines call an earlier output gone](../bugs/resume-takes-an-output-on-another-disk-for-gone.md), and the third waits for them. It came once in a repeat of seed 440000. A script showed it 3 times of 3, once at the later commit, and its control passed. Three of the campaign's 13 have the same message. | The machine that sees the output tells nobody. | 53, 55, 61, 71 |
| refusal | A machine returns to a C++ job whose callbacks are not deterministic, and exits with 2, though nothing has changed. It struck all three such jobs of `trials.py`, and two jobs of the series. | By reading: [a sample](../bugs/resume-mixes-two-values-captured-in-cpp.md) caught a rare value, and its two repeats agreed with each other. | 35, 61, 71 |
| other | Callbacks of committed rounds run again, in all eight jobs of `trials.py` that record them. In the five that were examined, each process ran at most two pairs of a round and a block. | That fits the same samples, which the audit takes for a member's work. | 27 |
| other | In the series, each of the two refused machines began the next job alone. It ran without a commit, and loaded input that is not re-readable again whenever it lost its workers. That covers the stalls of 78 s and 143 s. | A job with one disk does not wait for a second. | 29 |
| other | Seed 450002: two calls of `blockwork status` took 12 s, and returned only when the ledger's disk was thawed. There was no control. | By reading: a read of the ledger makes a file in it. | 73 |

These were not counted as breaches, or are not explained:

- **Not explained.** The census of seed 7 of `trials.py` waited 120 s for three machines to save blocks, after all faults had been repaired. The harness meters that job's sends, and it went on once the harness closed. One job of the series stood still for 110 s.
  In one other job of `trials.py`, and one of the series, only one machine could give the result again. Both were jobs with a refused machine.
- Seeds 0 and 9 of `trials.py` reached its limit of 120 s while they were still committing, at 91% and 97%. In the series, status took up to 2.3 s.
- A machine that finds a job finished without it exits with 2, as [cluster.md](../../docs/cluster.md#the-output) now says. That is ten of the campaign's 13, and 40 launchers of the series. In three of three repeats of the campaign, its disk had been emptied after the end. Those of the series were not examined.
- Twice a launcher got SIGTERM while it waited for the output, and named "the same command", where the first campaign looks for `blockwork resume`.

### What became of the stalls and the refusal

A developer ran seven censuses of `trials.py`, and a shorter series: 200 s, six machines and two lanes. The reviewer's own records were gone.

| what | cause | what was done |
| --- | --- | --- |
| The census waits for machines "to save blocks". | The harness. It allowed two sends in every tenth call of status, so a crowded host starved the job. With each call delayed by 1.5 s, seeds 7 and 17 both reached the limit of 120 s with that message, and a machine that was waited for used up each allowance that it got. | A slow call now counts as several. With the same delay both seeds end in under 60 s. The limit is unchanged. |
| A job of the series stands still for 110 s. | One stood still for 106 s. A machine had been refused in the job before, and had begun this one long before the others came. That is likely to have been the reviewer's too. | Nothing: it ends with that refusal. |
| "ended without this machine" | The machine had come back after the end with an empty disk. It then sees just what a new job on a used ledger sees, which must not exit with 0. [One other cause](../bugs/member-that-died-early-is-taken-for-a-stranger.md) was a bug. | `check.py` accepts it from a machine that was never a member, or lost its disk as the job ended, and from no other. |

Another job of that series stood still for 64 s. Its callbacks are not deterministic and it has `--commit 40`, and one fault after another rolled it back to round 320.

## The reproducers

Of 211, **206 gave 0**. Each of the other five gave the same when it was run again by itself.

| reproducer | status | why |
| --- | --- | --- |
| `interrupt_is_ignored_while_an_object_store_is_silent` | 1 | Its page was open. At the later commit it gave 0. |
| `failed_job_destroys_the_earlier_store_in_a_bucket` | 2 | The fix blinds it, as its page records. The reviewer's own adapted copy gave 0. |
| `coordinator_that_cannot_write_the_ledger_is_never_replaced` | 2 | The same. |
| `larger_ulimit_v_kills_the_nodes` | 2 | It ran out of its 90 s. A copy with 400 s gave 0, under all 46 limits. |
| `report_shows_a_hung_machine_as_busy` | 2 | No job ended within 0.9 s of the freeze, also at the later commit. **It needs a quiet host, and is not confirmed.** |

## Verdicts

"Kept" means only that the counted run put the promise to the test, often in just one form, and saw no breach.

| verdict | promises |
| --- | --- |
| **broken**, as above (8) | 27, 29, 35, 53, 55, 61, 71, 73 |
| **broken** by the bugs that are open in `journal/bugs`, whose tests were not run here (23) | 2, 3, 6, 10, 11, 51, 66, 72, 75, 77, 78, 79, 82, 83, 86, 88, 89, 91, 92, 94, 95, 96, 117 |
| kept (67) | 1, 4, 7, 8, 9, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 26, 28, 30, 31, 32, 33, 34, 36, 37, 38, 39, 40, 43, 44, 46, 47, 50, 58, 59, 60, 62, 64, 65, 67, 68, 69, 70, 74, 76, 81, 84, 85, 87, 93, 97, 100, 101, 102, 104, 105, 106, 107, 110, 118, 122, 123, 125, 126, 127 |
| not checked (36) | 5, 25, 41, 42, 45, 48, 49, 52, 54, 56, 57, 63, 80, 90, 98, 99, 103, 108, 109, 111, 112, 113, 114, 115, 116, 119, 120, 121, 124, 128, 129, 130, 131, 132, 133, 134 |

The reviewer matched the 27 open pages to promises by reading:

| page | promises |
| --- | --- |
| [a-bare-page-that-is-always-cut-drops-snapshots](../bugs/a-bare-page-that-is-always-cut-drops-snapshots.md) | 6, 91 |
| [a-lag-of-a-forgotten-field-is-refused-as-replaced](../bugs/a-lag-of-a-forgotten-field-is-refused-as-replaced.md) | 86 |
| [a-lost-staged-piece-is-not-made-again](../bugs/a-lost-staged-piece-is-not-made-again.md) | 2, 3, 10, 77, 79 |
| [a-map-that-a-helper-fills-is-taken-for-input](../bugs/a-map-that-a-helper-fills-is-taken-for-input.md) | 51, 61 |
| [census-of-a-copy-strands-the-next-job](../bugs/census-of-a-copy-strands-the-next-job.md) | 55, 83 |
| [census-returns-a-catalog-that-took-its-outputs-name](../bugs/census-returns-a-catalog-that-took-its-outputs-name.md) | 92, 94 |
| [chunks-of-a-store-that-the-job-does-not-know-are-land](../bugs/chunks-of-a-store-that-the-job-does-not-know-are-land.md) | 6, 88 |
| [count-of-a-group-without-cells-differs-from-xarrays](../bugs/count-of-a-group-without-cells-differs-from-xarrays.md) | 95 |
| [death-before-a-lent-output-is-kept](../bugs/death-before-a-lent-output-is-kept.md) | 11, 82 |
| [failed-map-lies-beside-a-new-catalog](../bugs/failed-map-lies-beside-a-new-catalog.md) | 75 |
| [file-saved-on-nfs-just-before-the-rename](../bugs/file-saved-on-nfs-just-before-the-rename.md) | 11, 82 |
| [finish-that-adds-to-a-store-in-a-bucket](../bugs/finish-that-adds-to-a-store-in-a-bucket.md) | 78 |
| [map-overlap-misses-a-long-reach-in-few-places](../bugs/map-overlap-misses-a-long-reach-in-few-places.md) | 6, 96 |
| [moved-dates-escape-a-graph-that-dask-computes](../bugs/moved-dates-escape-a-graph-that-dask-computes.md) | 6, 89 |
| [netcdf4-reads-a-file-that-is-put-back](../bugs/netcdf4-reads-a-file-that-is-put-back.md) | 6, 88 |
| [old-dates-within-a-new-stores-range-pass](../bugs/old-dates-within-a-new-stores-range-pass.md) | 6, 89 |
| [open-store-in-a-bucket-turns-to-nan](../bugs/open-store-in-a-bucket-turns-to-nan.md) | 83 |
| [program-of-a-callback-outlives-a-killed-launcher](../bugs/program-of-a-callback-outlives-a-killed-launcher.md) | 72 |
| [restored-backup-cannot-be-resumed](../bugs/restored-backup-cannot-be-resumed.md) | 10, 61 |
| [restored-ledger-overtakes-the-right-one](../bugs/restored-ledger-overtakes-the-right-one.md) | 10, 27, 66 |
| [resume-misses-a-setting-inside-a-package](../bugs/resume-misses-a-setting-inside-a-package.md) | 6, 92 |
| [resume-mixes-two-values-captured-in-cpp](../bugs/resume-mixes-two-values-captured-in-cpp.md) | 6, 92 |
| [resume-mixes-what-a-callback-looks-up](../bugs/resume-mixes-what-a-callback-looks-up.md) | 6, 92 |
| [resume-takes-an-output-on-another-disk-for-gone](../bugs/resume-takes-an-output-on-another-disk-for-gone.md) | 53, 55, 61, 71 |
| [signed-urls-with-one-name-and-etag-are-one-file](../bugs/signed-urls-with-one-name-and-etag-are-one-file.md) | 6, 86 |
| [slow-copy-lands-on-a-later-store](../bugs/slow-copy-lands-on-a-later-store.md) | 6, 78 |
| [stalled-leader-runs-the-scripts-end-too](../bugs/stalled-leader-runs-the-scripts-end-too.md) | 117 |

The census read files that `blockwork synth` had made, and none from a real model.
