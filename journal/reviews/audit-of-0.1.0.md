# The audit of version 0.1.0

This page tells what was true then, and its reviewers were models. Of the bugs that it names, only the [known issues](../../docs/known-issues.md) are still open. The checked commit is

    0dc687d6ebf76f4fb08805e207cad144f5e8dfbb

Reviewers who wrote none of it recorded what jobs were sent and what they gave back while their machines failed, and held the records to
[the 134 numbered promises](../../docs/promise-list.md). Every node was its own process on one host, whose 32 cores were overloaded. Each run was made once on [this commit](#the-runs-on-the-checked-commit),
and once on [d0a8dc6c](#the-earlier-runs-on-d0a8dc6c), three small changes to the product earlier.
**One change to the product came after the checked commit, and none of these runs had it:** 9892001c undid [a fix of `--from-start`](../bugs/a-machine-leaves-a-from-start-that-it-was-given-too.md).
A reviewer then ran the scenes on it, from seed 605000. Fifty passed, through 111 faults; the run was ended while the two on automatic commits were still going.

- **No job under faults gave a wrong answer or lost a commit,** through 1,275 faults on this commit, and 1,166 on the earlier one.
- **Not every promise is kept.** Of promises 1 to 133, 103 were kept, and [30 are broken](#the-verdicts) by the 44 [known issues](../../docs/known-issues.md).
  Of those bugs, 19 give wrong answers and 1 loses data. Their own tests show those, and the runs under faults did not. Promise 134 was not checked.
- **On this commit, two of the six runs under faults [did not pass](#the-runs-on-the-checked-commit).** In both, single machines ended with the wrong status, or with one that the checker does not know.
- **On the earlier commit, five of the six runs under faults [did not pass](#what-did-not-pass), and none of those failures has been fixed.** In one a sound job was stopped, by a known bug. In the others single machines ended with the wrong status, or with one that the checker does not know.
  The audit found three new bugs, which are open.

Separate machines were not used. [The audit on 16 of them](audit-on-separate-machines.md) is of ae0fd942, from before [the fixes](../bugs/README.md).
The journal also has [the audit before this one](audit-of-the-third-search.md).

## The runs on the checked commit

Each ran to its end. [The next section](#the-earlier-runs-on-d0a8dc6c) says what they are.

| run | first seed | what ran | faults | outcome |
| --- | --- | --- | --- | --- |
| scenes | 602000 | 52 trials | 113 | passed |
| random | 603100 | 33 trials | 490 | **2 failed** |
| older | 604300 | 12 trials | 213 | **5 failed**, by its checker's mistake |
| single | 603500 | 10 jobs | 174 | passed |
| series | 604600 | one series | 147 | passed; the longest stall was 23 s |
| plans | 604700 | 22 jobs | 138 | passed |
| the limits | | 8 cases | | passed |
| the named tests | | 213 cases | | 162 passed, and 51 failed as expected |
| the reproducers of the first search's bugs | | 211 scripts | | 206 passed, and [the same five](#six-reproducers) could not set up their cases |

- **Random, 603124 and 603132:** one machine in each exited with 2, and said that a variable had changed. That breaks promise 71, and no other breach showed.
  The message is that of [a known bug](../bugs/a-wiped-machine-takes-its-own-variable-for-a-change.md), which is the likely cause. The two records were not traced further.
- **Older, 604300, 604303, 604306 and 604307:** a machine exited with 2, since the run had "ended without this machine". **In 604305,** one exited with 1 after SIGTERM, and named the machines on which to give the command again.
  That checker knows neither of these documented endings. Judged again by the project's rules, without a new run, no record had a breach left.

The 18 reproducers of the last search were not run again.

## The earlier runs, on d0a8dc6c

These are of d0a8dc6cc37bf4078a07f65aeb1197390985d04a, under a median load of 92. So are [the faults](#the-faults) and [the failures](#what-did-not-pass) below.

| run | first seed | what was recorded | outcome |
| --- | --- | --- | --- |
| *scenes*: `tests/soak/promises.sh --first all`, each with the fault or request that a promise speaks of | 600000 | 52 trials, 980 statuses | **1 failed** |
| *random*: the same script, with random faults on a recording job, the census and the library's calls | 600100 | 34 trials, 122,148 callbacks, 9,682 statuses | **2 failed** |
| *older*: the campaign of the first search for bugs, unchanged, for 480 s | 600300 | 17 trials, 163,897 callbacks, 5,380 statuses | **5 failed**, by its checker's mistake |
| *single*: `tests/audit/trials.py`, on five machines each | 600500 | 10 jobs, 945,971 callbacks, 2,703 statuses | **1 failed** |
| *series*: `tests/audit/local_series.py`, three jobs at a time on eight machines | 600600 | 269 jobs, 253,842 callbacks, 15,164 statuses | passed; the longest stall was 26 s |
| *plans*: random plans on real nodes, against a serial model | 600700 | 19 jobs, 99 faults | **1 failed** |
| `tests/cluster/test_limits.py`, with its times asserted | | 8 cases | passed |
| `named_tests.py`: tests of further clauses, and those of the open bugs | | 210 cases | 162 passed, and 48 failed as expected |
| the reproducers of the first search's bugs | | 211 scripts | 205 passed, none showed its bug, and six gave [no verdict](#six-reproducers) |
| the reproducers of 18 bugs that the last search found | | 18 scripts | none showed its bug |

To show that the checkers can fail, records were altered on purpose. The scenes rejected 138 kinds of doctored record, and the random trials 33.
[tests/soak/promises](../../tests/soak/promises/README.md) and [tests/audit](../../tests/audit/README.md) say how to repeat the runs. The older campaign, the plans and the reproducers are not in the repository.

### The commits before and after

The same seeds were begun on its parent, e2b70323, and stopped after four minutes, when one more fix came. By then the same scene had failed, and three trials of the older campaign as below. That run is not counted here.

Later commits fixed [a wrong answer after `--unchanged`](../bugs/a-result-without-notes-is-vouched-for-once-and-for-all.md), undid [a fix that had let lost land pass](../bugs/clipped-jets-are-refused-as-land.md), and fixed [a wrong answer from daily masks](../bugs/a-daily-mask-in-unlike-files-is-that-of-the-first-day.md).
The checked commit has those three. None of the failures below has been fixed: its runs had other seeds.

### Other checks

A developer ran these, on a busy host.

| check | commit | outcome |
| --- | --- | --- |
| a million new seeds of the simulator, from 70,000,000 | 7a357ed9; `src/protocol/` has not changed since | **1 failed**, by [a replica that is not made again](../bugs/a-replica-is-not-made-again-after-two-disk-faults.md). None gave a wrong answer |
| a million seeds of publishing, from 100,070,000,000 | the same | passed |
| `make test-wheel` | the same | passed |
| `make demo` | b6933ea9 | passed |

Two seeds of an earlier run [outlast the checker of liveness](../simulator.md), and end if it is left out.
`make test-source` and the scripts of `tests/soak` that this page does not name were not run again after [the audit before this one](audit-of-the-third-search.md), where **`one_host_scale.sh` failed.**
It has since failed in three of three runs on an idle host, both on that audit's code and at c3405da: the replay logs outgrow their budget, so the job rolls back, which promise 113 allows and the script forbids.

## The faults

| | scenes | random | older | single | series | in all |
| --- | --- | --- | --- | --- | --- | --- |
| a machine or its node is killed or signalled, or two are | 24 | 68 | 42 | 7 | 31 | 172 |
| a worker is killed, stopped or paused | 4 | 10 | 11 | 17 | 14 | 56 |
| a machine, its node or its launcher pauses or hangs | 18 | 39 | 27 | 14 | 15 | 113 |
| everything is killed, paused, signalled or requeued | 9 | 17 | 20 | 2 | 4 | 52 |
| a loss of power drops unsynced writes | 3 | 16 |  |  |  | 19 |
| a partition: one-way, two-way, or of some traffic only | 7 | 104 | 59 | 55 | 38 | 263 |
| packets are lost, slow, altered or repeated; garbage; a stranger | 7 | 6 | 4 |  |  | 17 |
| a disk is old, empty, corrupt, wiped, unmounted or gone | 1 | 100 | 37 | 48 | 30 | 216 |
| a disk is full, nearly full, hung or failing | 4 | 50 | 4 |  |  | 58 |
| the ledger is cut off, paused, killed, full, absent or reused | 4 | 23 | 7 | 19 |  | 53 |
| an object store or server is late or unreliable, or its keys expire | 3 | 19 |  |  |  | 22 |
| input or output is changed, lost or silent | 8 |  |  |  |  | 8 |
| clocks jump, lookups are cached, a machine is late or slow, a callback throws | 18 |  |  |  |  | 18 |
| **in all** | **110** | **452** | **211** | **162** | **132** | **1,067** |

In the single jobs and the series, 68 of these struck while blocks were moving. The plans add 99 kills, pauses, signals and wiped disks.

## What did not pass

| run and seed | what was seen | cause |
| --- | --- | --- |
| single, 600508 | A machine came back with an old disk to a C++ job that is not deterministic, and took a sampled step for changed. **All five machines exited with 2, and the job gave no answer.** Its commit was still in the ledger. | It fits [a known bug](../bugs/a-step-that-repeats-a-rare-value-is-refused.md), whose page had spoken only of the one machine |
| scenes, 600003 | A machine woke after another host had taken its name. At the end it exited with 1, and said that the result was no longer in its store. The other host gave the right answer. | [A new bug](../bugs/a-replaced-machine-takes-itself-for-a-holder.md) |
| random, 600105 and 600110 | A machine came back with an empty disk at the end or after it, and exited with 2 for a variable that had not changed. The answers were right. | [A new bug](../bugs/a-wiped-machine-takes-its-own-variable-for-a-change.md), which a fix had named as its cost |
| plans, 600704 | One launcher of four died of SIGKILL, which the trial had not sent. The other three finished with the right answer and outputs. | **Unknown.** Its logs show nothing amiss, and other tests were killing processes on the host |
| older, five trials | A machine exited with 2, since the run had "ended without this machine", which that checker counts against promise 71. | The checker's. [cluster.md](../../docs/cluster.md#the-output) gives that status to a machine that took no part, or has lost its disk. Judged again by that rule, without a new run, no record had a breach left |

### Six reproducers

Five cannot set up their cases since their fixes, as in [the audit before](audit-of-the-third-search.md#five-reproducers), which names them. They show nothing either way.

The sixth, `advised_resume_of_a_later_job_runs_the_first_on_its_commit`, sends one launcher SIGTERM twice, and a launcher did not then exit with 1, or name the resume. It had passed on the parent commit.
Two signals sent on purpose gave the same last line, by [a new bug](../bugs/a-second-signal-kills-a-launcher-that-is-ending.md).

## The verdicts

"Kept" means that a run put the promise to the test, often in one form only, that no breach showed, and that no open bug is known to break it. It is no proof:
see [what the check does not see](../../tests/soak/promises/README.md#what-it-does-not-see). The verdicts take the runs on both commits together, and the table has the bugs that are open now.

**Kept (103):** 2, 3, 4, 5, 7, 9, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 30, 31, 32, 33, 34, 36, 38, 40, 41, 42, 43, 44, 46, 47, 48, 49, 50, 52, 54, 56, 57, 58, 59, 63, 64, 65, 67, 68, 69, 70, 72, 73, 74, 75, 76, 77, 80, 82, 83, 84, 85, 87, 90, 95, 97, 98, 99, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109, 110, 111, 112, 113, 114, 115, 116, 117, 118, 119, 120, 121, 122, 123, 124, 125, 126, 127, 128, 129, 130, 131, 132, 133.

**Not checked (1):** 134, on installing.

**Broken (30):** the runs under faults on d0a8dc6c broke 1, 8, 37, 51, 53 and 71. The scene of seed 600003 counts any status but 0 against 1, 8 and 37, and its verdict stands here.

| promise | the open bugs that break it |
| --- | --- |
| **1**: a merge takes each block once | [a-replaced-machine-takes-itself-for-a-holder](../bugs/a-replaced-machine-takes-itself-for-a-holder.md), by the rule of its scene. The answer was right |
| **6**: never quietly wrong | [a-bare-page-that-is-always-cut-drops-snapshots](../bugs/a-bare-page-that-is-always-cut-drops-snapshots.md), [a-c-grid-without-the-maps-of-its-cells-gets-other-coordinates](../bugs/a-c-grid-without-the-maps-of-its-cells-gets-other-coordinates.md), [a-daily-mask-without-a-time-axis-is-that-of-the-first-day](../bugs/a-daily-mask-without-a-time-axis-is-that-of-the-first-day.md), [a-finished-job-is-refused-only-where-its-file-was-read](../bugs/a-finished-job-is-refused-only-where-its-file-was-read.md), [a-script-that-predates-a-from-start-joins-with-its-caches](../bugs/a-script-that-predates-a-from-start-joins-with-its-caches.md), [a-store-opened-before-the-import-is-judged-by-its-dates](../bugs/a-store-opened-before-the-import-is-judged-by-its-dates.md), [a-task-that-changes-a-large-or-hidden-array-is-applied-again](../bugs/a-task-that-changes-a-large-or-hidden-array-is-applied-again.md), [an-array-that-is-open-for-writing-can-change-after-loading](../bugs/an-array-that-is-open-for-writing-can-change-after-loading.md), [callbacks-see-a-growing-store-at-two-lengths](../bugs/callbacks-see-a-growing-store-at-two-lengths.md), [chunks-of-a-store-that-the-job-does-not-know-are-land](../bugs/chunks-of-a-store-that-the-job-does-not-know-are-land.md), [eastward-velocities-on-a-projection-without-maps-are-not-turned](../bugs/eastward-velocities-on-a-projection-without-maps-are-not-turned.md), [lost-land-outside-the-first-plane-is-water](../bugs/lost-land-outside-the-first-plane-is-water.md), [map-overlap-misses-a-long-reach-in-few-places](../bugs/map-overlap-misses-a-long-reach-in-few-places.md), [records-that-nothing-marks-as-time-are-levels](../bugs/records-that-nothing-marks-as-time-are-levels.md), [resume-misses-a-setting-inside-a-package](../bugs/resume-misses-a-setting-inside-a-package.md), [resume-mixes-two-values-captured-in-cpp](../bugs/resume-mixes-two-values-captured-in-cpp.md), [resume-mixes-what-a-callback-looks-up](../bugs/resume-mixes-what-a-callback-looks-up.md), [slow-copy-lands-on-a-later-store](../bugs/slow-copy-lands-on-a-later-store.md), [some-changes-to-the-files-of-tasks-go-unseen](../bugs/some-changes-to-the-files-of-tasks-go-unseen.md) |
| **8**: a fault never costs a right answer | [a-replaced-machine-takes-itself-for-a-holder](../bugs/a-replaced-machine-takes-itself-for-a-holder.md), by the rule of its scene. The answer was right |
| **10**: what is saved is never lost | [restored-ledger-hides-a-commit-that-no-launcher-saw](../bugs/restored-ledger-hides-a-commit-that-no-launcher-saw.md) |
| **27**: no committed round is taken back or run again | [restored-ledger-hides-a-commit-that-no-launcher-saw](../bugs/restored-ledger-hides-a-commit-that-no-launcher-saw.md), [trials-run-callbacks-of-committed-rounds](../bugs/trials-run-callbacks-of-committed-rounds.md) |
| **28**: a lost replica is made again | [a-replica-is-not-made-again-after-two-disk-faults](../bugs/a-replica-is-not-made-again-after-two-disk-faults.md) |
| **29**: input that cannot be read again is saved first | [a-lone-survivor-runs-on-input-with-no-second-copy](../bugs/a-lone-survivor-runs-on-input-with-no-second-copy.md) |
| **35**: nodes may start late or again | [a-step-that-repeats-a-rare-value-is-refused](../bugs/a-step-that-repeats-a-rare-value-is-refused.md) |
| **37**: a paused machine rejoins | [a-replaced-machine-takes-itself-for-a-holder](../bugs/a-replaced-machine-takes-itself-for-a-holder.md), by the rule of its scene. The answer was right |
| **39**: the larger side of a partition goes on | [the-role-keeps-moving-among-three-large-sides](../bugs/the-role-keeps-moving-among-three-large-sides.md), [the-smaller-side-keeps-the-role-in-a-large-job](../bugs/the-smaller-side-keeps-the-role-in-a-large-job.md) |
| **45**: a standby takes a vacant role | [a-paused-standby-loses-the-role-to-the-next-in-line](../bugs/a-paused-standby-loses-the-role-to-the-next-in-line.md) |
| **51**: only a flaw of the job fails it | [a-chunk-that-another-host-deletes-is-taken-for-a-change](../bugs/a-chunk-that-another-host-deletes-is-taken-for-a-change.md), [a-filled-array-is-changed-input-after-a-recovery](../bugs/a-filled-array-is-changed-input-after-a-recovery.md), [a-report-about-own-copies-stops-a-sound-job](../bugs/a-report-about-own-copies-stops-a-sound-job.md), [a-stall-while-a-script-writes-netcdf-fails-it](../bugs/a-stall-while-a-script-writes-netcdf-fails-it.md), [a-step-that-repeats-a-rare-value-is-refused](../bugs/a-step-that-repeats-a-rare-value-is-refused.md), [a-tombstone-that-stays-blocks-an-added-array](../bugs/a-tombstone-that-stays-blocks-an-added-array.md) |
| **53**: once faults end, the job finishes | [a-report-about-own-copies-stops-a-sound-job](../bugs/a-report-about-own-copies-stops-a-sound-job.md), [a-step-that-repeats-a-rare-value-is-refused](../bugs/a-step-that-repeats-a-rare-value-is-refused.md) |
| **55**: programs with several jobs | [a-script-that-skips-its-latest-job-is-refused](../bugs/a-script-that-skips-its-latest-job-is-refused.md), [a-stall-while-a-script-writes-netcdf-fails-it](../bugs/a-stall-while-a-script-writes-netcdf-fails-it.md), [slow-code-between-jobs-leaves-the-next-to-one-machine](../bugs/slow-code-between-jobs-leaves-the-next-to-one-machine.md) |
| **60**: SIGTERM makes one more commit | [a-second-signal-kills-a-launcher-that-is-ending](../bugs/a-second-signal-kills-a-launcher-that-is-ending.md), [sigterm-to-every-process-loses-work-if-callbacks-run-programs](../bugs/sigterm-to-every-process-loses-work-if-callbacks-run-programs.md) |
| **61**: a resume goes on from the last commit | [a-cached-or-exported-fact-of-one-launch-refuses-a-resume](../bugs/a-cached-or-exported-fact-of-one-launch-refuses-a-resume.md), [a-copy-that-is-staged-late-is-taken-for-a-change](../bugs/a-copy-that-is-staged-late-is-taken-for-a-change.md), [a-script-that-skips-its-latest-job-is-refused](../bugs/a-script-that-skips-its-latest-job-is-refused.md), [a-step-that-repeats-a-rare-value-is-refused](../bugs/a-step-that-repeats-a-rare-value-is-refused.md) |
| **62**: `--from-start` acts once | [a-machine-leaves-a-from-start-that-it-was-given-too](../bugs/a-machine-leaves-a-from-start-that-it-was-given-too.md), [a-restored-jobs-dir-needs-from-start-twice](../bugs/a-restored-jobs-dir-needs-from-start-twice.md) |
| **66**: a ledger that has gone back is refused | [restored-ledger-hides-a-commit-that-no-launcher-saw](../bugs/restored-ledger-hides-a-commit-that-no-launcher-saw.md) |
| **71**: the other machines exit with status 0 | [a-copy-that-is-staged-late-is-taken-for-a-change](../bugs/a-copy-that-is-staged-late-is-taken-for-a-change.md), [a-replaced-machine-takes-itself-for-a-holder](../bugs/a-replaced-machine-takes-itself-for-a-holder.md), [a-step-that-repeats-a-rare-value-is-refused](../bugs/a-step-that-repeats-a-rare-value-is-refused.md), [a-wiped-machine-takes-its-own-variable-for-a-change](../bugs/a-wiped-machine-takes-its-own-variable-for-a-change.md) |
| **78**: a late writer replaces nothing | [slow-copy-lands-on-a-later-store](../bugs/slow-copy-lands-on-a-later-store.md) |
| **79**: a holder gives the result again | [a-step-that-repeats-a-rare-value-is-refused](../bugs/a-step-that-repeats-a-rare-value-is-refused.md) |
| **81**: staging is removed | [a-piece-in-flight-is-left-in-a-bucket](../bugs/a-piece-in-flight-is-left-in-a-bucket.md) |
| **86**: input has xarray's values | [a-task-that-changes-a-large-or-hidden-array-is-applied-again](../bugs/a-task-that-changes-a-large-or-hidden-array-is-applied-again.md) |
| **88**: changed input is refused | [an-array-that-is-open-for-writing-can-change-after-loading](../bugs/an-array-that-is-open-for-writing-can-change-after-loading.md), [callbacks-see-a-growing-store-at-two-lengths](../bugs/callbacks-see-a-growing-store-at-two-lengths.md), [chunks-of-a-store-that-the-job-does-not-know-are-land](../bugs/chunks-of-a-store-that-the-job-does-not-know-are-land.md), [some-changes-to-the-files-of-tasks-go-unseen](../bugs/some-changes-to-the-files-of-tasks-go-unseen.md) |
| **89**: a replaced store is refused | [a-store-opened-before-the-import-is-judged-by-its-dates](../bugs/a-store-opened-before-the-import-is-judged-by-its-dates.md) |
| **91**: a server's faults give the same answer | [a-bare-page-that-is-always-cut-drops-snapshots](../bugs/a-bare-page-that-is-always-cut-drops-snapshots.md) |
| **92**: a changed job is refused | [a-finished-job-is-refused-only-where-its-file-was-read](../bugs/a-finished-job-is-refused-only-where-its-file-was-read.md), [resume-misses-a-setting-inside-a-package](../bugs/resume-misses-a-setting-inside-a-package.md), [resume-mixes-two-values-captured-in-cpp](../bugs/resume-mixes-two-values-captured-in-cpp.md), [resume-mixes-what-a-callback-looks-up](../bugs/resume-mixes-what-a-callback-looks-up.md) |
| **93**: the census equals the reference | [a-daily-mask-without-a-time-axis-is-that-of-the-first-day](../bugs/a-daily-mask-without-a-time-axis-is-that-of-the-first-day.md), [clipped-jets-are-refused-as-land](../bugs/clipped-jets-are-refused-as-land.md), [eastward-velocities-on-a-projection-without-maps-are-not-turned](../bugs/eastward-velocities-on-a-projection-without-maps-are-not-turned.md) |
| **94**: the census of a Dataset equals that of its files | [a-c-grid-without-the-maps-of-its-cells-gets-other-coordinates](../bugs/a-c-grid-without-the-maps-of-its-cells-gets-other-coordinates.md), [lost-land-outside-the-first-plane-is-water](../bugs/lost-land-outside-the-first-plane-is-water.md), [records-that-nothing-marks-as-time-are-levels](../bugs/records-that-nothing-marks-as-time-are-levels.md) |
| **96**: `map_overlap` is right or refused | [map-overlap-misses-a-long-reach-in-few-places](../bugs/map-overlap-misses-a-long-reach-in-few-places.md) |

When a fault test is changed, a reviewer who did not change it checks that it is as strict. [The journal](changed-tests.md) has those verdicts.
