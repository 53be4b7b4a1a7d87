# The promises, checked a third time

2027-01-06

A reviewer who wrote none of the code checked [the numbered promises](../../docs/promise-list.md) from outside. The parts of `tests/soak/audit.sh` ran at

    d63f10da7d17f4438f7f2cc4d3aa1069078aa433

The [campaign](../../tests/soak/promises/README.md), the reproducers of the first bugs and the tests of the open bugs ran at

    57ff2932df83d508d8f89ba0668697b5e5de07de

**No job under faults gave a wrong answer or lost a commit. But the audit does not pass, and the campaign ends with status 1.** Every breach was the system's, and none the checker's.
Each run was made once. The host had 32 cores, and a load of about 80 to 155. Every node was a process of its own.

## The audit

To save time, the series ran beside the other two parts.

| part | what it met | result |
| --- | --- | --- |
| `test_limits.py`, timed | | All 7 pass. |
| `trials.py` | 177 faults in 10 jobs, 34 while blocks were moving; 1,142,856 callbacks | Passes. |
| `local_series.py` | 138 faults in 259 jobs, 57 while blocks were moving; 288,448 callbacks | **Fails** in 3 jobs, by A and B below. The longest stall was 23.2 s, and status took 1.5 s at most. |

| faults | `trials.py` | the series |
| --- | --- | --- |
| one machine or two are killed or hang | 19 | 39 |
| a machine and its disk stay gone | 16 | 7 |
| a machine pauses | 11 | 7 |
| a worker is killed or stopped | 7 | 7 |
| a partition | 60 | 42 |
| the ledger is cut off, or loses its quorum | 20 | |
| a machine returns with an empty, old or corrupt disk | 29 | 31 |
| everything is killed, or every disk is hidden | 15 | 5 |
| **in all** | **177** | **138** |

## The campaign

    tests/soak/promises.sh --seed 470000 --first all --seconds 600 --jobs 5

It made 128 trials: 25 of the recording job, 9 of the census, 8 of a script of the library's calls, and 86 scenes and stories. **Four failed**, by C, D and E below.
The ledger was a directory in 66, a bucket in 47, and etcd in 15. They recorded 178,962 callbacks, 12,783 statuses and 1,237 launchers.

| faults | count |
| --- | --- |
| a machine or its node dies, moves, returns with other workers, starts late, or gets a signal | 96 |
| a machine, its node, its launcher or a worker pauses | 66 |
| a worker is killed; a machine is slow, stalls as a reader, throws, or has a twin | 11 |
| a partition, the loss of some kind of packet, or a slow link | 122 |
| garbage, packets that are repeated or altered, or another secret | 7 |
| the ledger is cut off, paused, killed, absent, full, old or used again, or its disk hangs or is lost | 39 |
| everything is killed, stopped or paused | 38 |
| a machine returns with an empty, old, corrupt or unmounted disk | 109 |
| a store is wiped under its live node | 7 |
| a disk hangs or gives errors | 32 |
| a disk is full or nearly so, or the output's folder is full | 45 |
| unsynced writes are dropped, on one machine or on all | 44 |
| a mount is lost, the input is changed, or its server is silent or unreliable | 18 |
| writes to a bucket are kept back | 16 |
| an output is edited or deleted, or a staged piece is spoilt | 11 |
| a clock jumps, or the file system caches and has no locks | 13 |
| **in all** | **674** |

The checker rejected 141 kinds of doctored record, and accepted none. No record suited three more: two for a pause, and one for a resumed script.

## What showed

The causes are by reading. A, B and F were shown again by scripts at both commits.

| | what happens | cause | repeats | promises |
| --- | --- | --- | --- | --- |
| A | An unchanged C++ job that is not deterministic is [still refused](../bugs/a-sample-refuses-a-job-that-is-not-deterministic.md), though more rarely. In the series it struck a holder that was asked for the result again. | `findings_for` tries a sample once. If the worker and that trial both draw rare values, the usual one is unknown, and a resume takes it for a change. | One of the audit's five such jobs. A job of 14 steps that each draw half of the time: 7 of 8 resumes. It passes if they draw always, or never. | 35, 61, 71, 79 |
| B | A member's disk is corrupted before the first commit. It returns after the end, and exits with 2: "ended without this machine". | Of the three traces in `took_part_in`, only the mark in the store outlasts corruption, and that is made with the first write. | Two jobs of the series; a script, 4 of 4. It passes without the corruption, or after a commit. | 71 |
| C | A stopped census's input is overwritten with its old size and time, and all resume within a minute. The peers are refused. The other two machines are accepted, and pause for the peers' blocks until they are killed after 150 s. | They take the first launch's index. [That was mended](../bugs/finished-job-is-judged-by-an-old-index.md) only for a job that is done. What they do if they hold every block was not tried. | `--seed 470031 --first changed_input`, 2 of 2; no control | 53, 88, 92 |
| D | The coordinator dies before the job has begun. A machine that is cut off from the other four takes over, and does the job alone. The catalog is right, but the result has one copy. | Probably that the record has no members yet by which to compare the sides. That is from the log alone. | seed 470114; not repeated | 39 |
| E | A machine whose disk is full as it starts, or between two jobs, exits with 2. The others finish. | It cannot make its directory or its store. The second check saw this too. | seeds 470060 and 470078; not repeated | 71 |
| F | A resume runs a committed round's callback again, and its `mkdir`, `symlink`, `link` and `chmod` take effect. | `end_before_any_effect` traps a list of calls, which lacks these. | A script, 2 of 2 for each call. An append is dropped, and `--unchanged` makes no link. | 27 |

## Do the trials of samples keep promise 27?

**Not as it is worded.** It says that "no member runs a committed round again", and makes no exception. A resume of a C++ job runs the local steps of such rounds, for a few blocks, in a child of the launcher of a machine that then joins.
[The fix](../bugs/a-resume-runs-callbacks-of-committed-rounds-again.md) argues that this process is no member. That would serve if nothing outside could tell, but F shows that something can. So "these trials have no effect", in [api.md](../../docs/api.md), is too strong as well.

What the promise is for does hold: the job goes on from its commit, and no state from a trial enters it. Callbacks that have no side effects, as [promises.md](../../docs/promises.md#assumptions) assumes, lose only time.
The trials guard against a wrong answer, so they are worth that. But they are a cost to the promise, and do not keep it.

**The audit no longer sees them.** Its histories are appended to, and a trial's appends go to `/dev/null`. So the pass of `trials.py` shows that no worker runs a committed round again, and says nothing of the trials. The campaign's recording job is in Python, which has none.

## The reproducers

Of the 211 for the first bugs, **209 gave 0**, and none showed its bug. None was run twice. `larger_ulimit_v_kills_the_nodes` and `report_shows_a_hung_machine_as_busy`, which gave no verdict in [the first check](promises-on-the-merged-fixes.md#the-reproducers), both gave 0.
The two that their fixes blind gave 2, as they did there: `failed_job_destroys_the_earlier_store_in_a_bucket` and `coordinator_that_cannot_write_the_ledger_is_never_replaced`.

## Verdicts

"Kept" means only that the campaign put the promise to the test, often in one form and not in every clause, and that no run saw a breach. Later commits were not checked.

| verdict | promises |
| --- | --- |
| **broken**, as above (9) | 27, 35, 39, 53, 61, 71, 79, 88, 92 |
| **broken** only by the bugs that were open in `journal/bugs` (11) | 6, 10, 29, 51, 55, 66, 78, 89, 91, 95, 96 |
| kept (113) | 1, 2, 3, 4, 5, 7, 8, 9, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 28, 30, 31, 32, 33, 34, 36, 37, 38, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 52, 54, 56, 57, 58, 59, 60, 62, 63, 64, 65, 67, 68, 69, 70, 72, 73, 74, 75, 76, 77, 80, 81, 82, 83, 84, 85, 86, 87, 90, 93, 94, 97, 98, 99, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109, 110, 111, 112, 113, 114, 115, 116, 117, 118, 119, 120, 121, 122, 123, 124, 125, 126, 127, 128, 129, 130, 131, 132, 133 |
| not checked (1) | 134: `make demo`, `make test`, `make test-source` and `make test-wheel` were not run |

The tests of all 16 open pages failed as expected. Eight of those bugs are wrong answers, and two are lost data. The reviewer matched the pages to promises by reading:

| page | promises |
| --- | --- |
| [a-bare-page-that-is-always-cut-drops-snapshots](../bugs/a-bare-page-that-is-always-cut-drops-snapshots.md) | 6, 91 |
| [a-lone-survivor-runs-on-input-with-no-second-copy](../bugs/a-lone-survivor-runs-on-input-with-no-second-copy.md) | 29 |
| [a-report-that-cannot-be-examined-stops-a-sound-job](../bugs/a-report-that-cannot-be-examined-stops-a-sound-job.md) | 51, 53 |
| [a-stall-while-a-script-writes-netcdf-fails-it](../bugs/a-stall-while-a-script-writes-netcdf-fails-it.md) | 51, 55 |
| [a-store-opened-before-the-import-is-judged-by-its-dates](../bugs/a-store-opened-before-the-import-is-judged-by-its-dates.md) | 6, 89 |
| [an-output-with-the-time-of-day-strands-the-next-job](../bugs/an-output-with-the-time-of-day-strands-the-next-job.md) | 10, 55, 61 |
| [chunks-of-a-store-that-the-job-does-not-know-are-land](../bugs/chunks-of-a-store-that-the-job-does-not-know-are-land.md) | 6, 88 |
| [count-of-a-group-without-cells-differs-from-xarrays](../bugs/count-of-a-group-without-cells-differs-from-xarrays.md) | 95 |
| [depth-check-refuses-a-float32-kernel-on-doubles](../bugs/depth-check-refuses-a-float32-kernel-on-doubles.md) | 96 |
| [input-is-still-loaded-where-it-cannot-be-saved](../bugs/input-is-still-loaded-where-it-cannot-be-saved.md) | 29 |
| [map-overlap-misses-a-long-reach-in-few-places](../bugs/map-overlap-misses-a-long-reach-in-few-places.md) | 6, 96 |
| [restored-ledger-hides-a-commit-that-no-launcher-saw](../bugs/restored-ledger-hides-a-commit-that-no-launcher-saw.md) | 10, 27, 66 |
| [resume-misses-a-setting-inside-a-package](../bugs/resume-misses-a-setting-inside-a-package.md) | 6, 92 |
| [resume-mixes-two-values-captured-in-cpp](../bugs/resume-mixes-two-values-captured-in-cpp.md) | 6, 92 |
| [resume-mixes-what-a-callback-looks-up](../bugs/resume-mixes-what-a-callback-looks-up.md) | 6, 92 |
| [slow-copy-lands-on-a-later-store](../bugs/slow-copy-lands-on-a-later-store.md) | 6, 78 |

## Repeated after the last fixes

Another reviewer who wrote none of the code ran the campaign and the audit's three parts side by side, once each, at

    7724cb8031b826492bbbd2b78cabf11bbc80f156

**No job gave a wrong answer or lost a commit. But the series and the campaign both ended with status 1.**
Two later changes to the code were not checked: 134547a8, which lets trials make folders and links again, and 0aaf89ba. The reproducers and the tests of the open bugs were not run.

| part | what it met | result |
| --- | --- | --- |
| `test_limits.py`, timed | | All 7 pass. |
| `trials.py` | 181 faults in 10 jobs, 29 while blocks were moving; 1,098,143 callbacks | Passes. |
| `local_series.py` | 128 faults in 371 jobs, 49 while blocks were moving; 298,726 callbacks | **Fails** in 3 jobs, by G. The longest stall was 27.4 s, and status took 1.5 s at most. |
| `promises.sh --seed 480000 --first all --seconds 600 --jobs 4` | 633 faults in 120 trials; 169,212 callbacks | **Fails** in 4, by E. It rejected 142 kinds of doctored record, and accepted none; no record suited two more. |

**E showed again**, and was then [open](../bugs/a-machine-that-starts-on-a-full-disk-exits-with-2.md): with seeds 480068, 480088, 480112 and 480118, a machine whose disk was full as a later job of its script began exited with 2. That breaks promise 71.

**G is new, and seems to be the audit's own mistake.** In the series (seed 1, jobs `bulk-218` to `bulk-220`), five launchers of m0 exited with 2, for "a job is still running" or "Address already in use".
Both were true. m0 had begun `bulk-218` 0.07 s into a `kill_everything`, and the logs show that this launcher outlived the fault, and ended well over 3 s later. It held the lock and the port meanwhile.
The probable cause, by reading: `local_series.py` kills only the lane's session, and leaves the launcher to `setpriv --pdeathsig`, which does nothing if the lane dies before that has been set.
It has since been shown by a test, and [mended](changed-tests.md#a-launcher-of-the-series-that-outlived-its-machine-2027-01-06).

A, B, C and D did not show, and the story `changed_input`, which had shown C, passed 4 times of 4. Neither run can see F.

**No verdict changes: the same 20 promises are broken.** Only 71 was seen to break in this run. [B](../bugs/member-with-a-corrupt-disk-is-a-stranger.md) and [C](../bugs/old-index-lets-a-refused-resume-pause.md) are fixed, but 53, 88 and 92 are still broken by pages in the table above.
[The rest of A](../bugs/a-step-that-repeats-a-rare-value-is-refused.md) (35, 61, 71, 79), [D](../bugs/a-machine-that-is-cut-off-before-the-start-begins-alone.md) (39) and [F](../bugs/trials-run-callbacks-of-committed-rounds.md) (27) are open. Promise 134 was again not checked.
