# The third fixes of 66255f74

9 January 2027. Ten more independent checks, each by a model that wrote none of the code, ran on one overloaded host. A find has its page among [the bugs](../bugs/README.md), or is told on that of the fix which it broke.

| check | commit | finds |
| --- | --- | --- |
| The recorded requests against all 271 promises | 5ae7892d | 10. It called 212 promises kept, 55 broken and 4 unchecked; 26 were broken only by the next three checks. Its checker rejected all 316 kinds of altered record |
| Backups, upgrades, and the engine's last changes | 5ae7892d | 14 |
| The census and its outputs | 5ae7892d | 19 |
| Python's calls and pools | 5ae7892d | 14 |
| The fixes to pools and resuming | 928a3d6a | 18, of which 14 were made by the fixes |
| The fixes to outputs | 928a3d6a | 11, of which 6 were |
| The fixes to the library and grids | 928a3d6a | 11, of which 7 were |
| The fixes to the engine | 928a3d6a | 4, all made by the fixes. It only read dddcb15a and cb056f42 |
| The repairs of those to pools, resuming and the library | 08549de1 | 16, of which 13 were made by the repairs. Two of those lost commits |
| The repairs of those to outputs and the engine | 08549de1 | 9, of which 3 were made by the repairs, and 4 were fixed bugs that had come back. It only read e058d9d6 and 55c57444 |

What was changed after 08549de1 has had no independent check. Three fixes were undone, since they did more harm than their bugs: sending a pool the caches, sending it all the state of modules, and stopping a job for the size of a merge's result.

## Other checks, at 5ae7892d

- `make demo` and `make test-wheel` passed from a fresh clone, once `make_root.sh` no longer passed its own `TMPDIR` into the old root.
- The guides and examples of 66255f74 and of 7dd1fa42 were put in the place of ours, and our tests of them were run. All programs passed but the tutorial of 7dd1fa42, whose resume needs `--unchanged`, as the changelog says. The examples in C++ were not compiled again.
- `test_against_xarray.py` passed the 3,000 seeds from 300,000, and at c0168410 the 1,000 from 500,000. `test_encodings_at_random.py` passed about 2,700 of the 4,000 tests of 2,000 seeds from 300,000, and was then stopped for time.

## Seeds of the simulator

Each run is 8,000 seeds from the given offset past the start of each of the 25 families.

| commit | offset | seeds | failures |
| --- | --- | --- | --- |
| 5ae7892d | 9,300,000 | 200,000 | 3: 259304575 (the pause for room); 46134302232 and 95759302276 (the simulator) |
| dddcb15a | 10,400,000 | 200,000 | none |
| dddcb15a | 11,500,000 | 200,000 | 7: 45949006983, 5761505836, 95761505836 and 5886503125 (made by the fix for a bad machine among full disks); 75011503040 and 85011503040 (a hang of sliding jobs); 75949003253 (a late try of another store) |
| 55c57444^ | 12,600,000 | 168,000, then stopped | 3: 45950104484 (one copy of the result after a stall); 75012602032 and 85012602032 (a checker) |
| 55c57444 with e12c6161 | 13,700,000 | 64,000, then stopped | 1: 35951203004 (a redo 13 ms early) |
| 8f17d880, the last change of the protocol | 14,800,000 | 200,000 | 2, both of checkers: 85014803344 and 5077306092. Both fail at 5ae7892d too. Their two families pass with the corrected checkers (3c7834da); the other 23 were not run again |

Every seed in the last column passed after its fix. No run of 200,000 fresh seeds on the final protocol passed at the first try, and about one new seed in 70,000 has failed.

## The tests that changed

A model that wrote none of them read the changes up to 08549de1, and those of `recovery.cpp` and `test_lasting.py`. It found five of [the six earlier weaknesses](second-fixes-of-66255f74.md#the-tests-that-changed) mended.
It asked for narrower excuses in `notices.cpp`, `liveness.cpp` and `operator.cpp`, for the failed seeds to be kept, and for some dropped cases of pools and loops.
Those changes were made, and have had no second reader. `liveness.cpp` departs from the request: between fast disks it excuses each second in which a piece arrives, since seed 75012602032 would otherwise fail.

These are the authors' own accounts.

### Publishing and appending

- `test_census_append.py::test_a_long_record_is_not_inspected_again` demanded the shortcut that broke promise 203. It is now `test_the_earlier_files_of_a_long_record_are_opened_once_for_their_dates`: one more GET for each file, and a misplaced file must be refused.
- `test_a_resumed_script_does_not_read_ahead_in_a_record_of_compute` lost its mark, and now tries six ways to read in three kinds of record.
- Restored as they were at eb6553ec: `RivalJobs.NorIfAllAreOnOneSite` (the same seeds and draws), and `test_so_it_is_by_a_catalog_without_links`.
- `test_compute_goes_on_after_a_death_between...` has a third case, which is expected to fail. `EditionLog` no longer asserts that its founders are named once.
- `test_nor_if_the_script_has_only_repeated_an_early_part` is now expected to fail: the part of b00ab61c that made it pass gave two wrong answers, and is undone.

### Pools, scripts and resuming

- `test_skipped_jobs.py::test_so_does_one_that_is_launched_from_no_loop_of_the_script` passes, and is the row "map". A loop that is still confused takes its place as the expected failure.
- `test_one_answer.py::test_a_setting_beside_a_large_table_is_sent` has lost its mark.
- Three rows on caches in `test_state_on_a_pool.py` went with the fix that was undone.

After the state of modules was no longer sent:

- Ten rows of `test_a_pool_has_the_clients_state` (`MISSED`), and `test_a_setting_beside_a_large_table_is_sent`, are expected to fail, since their fix is undone.
- The rows on handles moved from REFUSED to SENT, and ask for the right answer. "a handle beside a setting" is back there, and so is the loop `model(min(left))`. The two dropped cache cases are rows of CACHED.
- `test_a_value_is_sent_although_only_some_machines_lack_it` is now `test_a_job_runs_although_an_unused_value_differs_on_some_machines`.

### Faults and saved work

Made strict again:
- `checkers/notices.cpp`: a window excuses only the recovery of the record that lets its own machine go, the repeat of that machine's uncommitted windows, and, if nobody stays, that machine's missing verdict after `grace_for_node()`. Two copies are now required of every leaver while notices are the only faults, however slow the job is.
- `checkers/replicas.cpp`: only a live machine's new blobs of that very log count as progress.
- `checkers/pauses.cpp`: the exception for pools is gone. `jobs/model.cpp` uses the span only for scatters.
- `checkers/lineages.cpp` and `lasting.cpp`: a change of launch, or a restart of a job that may redo, no longer excuses dropping what is set aside; each lasting copy is followed. `launches.cpp` allows the wait for a word with any saved work.

Outdated by promise 29 on pools, and replaced by the two tests of `test_pool_survivor.py`: its old test, `Joining.APoolsJobBeginsAloneIfItsSecondMachineDoesNotCome`, and `test_pool_clients.py::test_a_job_does_not_wait_for_a_machine_that_had_died_unnoticed_before_it`.

The four `OpenSeed` tests are now three stories in `disk_trouble_test.cpp`, and `Story.ALostAnswerIsSoonAskedForAgainAfterACongestion`, which drives one `Transfer` alone.

`Spilling.AFullDiskLosesNothingAndIsReportedOnceItHasLasted` now expects the one tick in which a worker reports, and keeps its last assertion.

The planted bug `bar-a-disk-that-works-again` is now caught by a new story, since its seed had relied on one outage counting three times. That seed still runs.

The simulator was wrong:
- `checkers/liveness.cpp` (seeds 46134302232, 75012602032, 85012602032, 5077306092): only where pieces are fetched one at a time, which no real job does. In a sliding job it is now also an advance when a disk first gets a blob that another has had. In another job with output it is one when a slow disk first stores a blob. All these jobs were fetching pieces throughout. The limit on the whole job's time is unchanged.
- `checkers/recovery.cpp` (seed 85014803344): a dead machine may stay a member if the job is paused for a word, names it as silent, and no live machine may work (promise 182).
- `operator.cpp` (seed 95759302276): the only member of the first launch hung for good, and the sound one was cut off for good. The operator now gives the word to a stand-in there, as it does if the sound one is dead.

After the second reading (all of `ctest -L simulation` passes with these):
- `liveness.cpp`: a further copy is an advance only if it is no checkpoint's blob, and its new or an earlier holder has a slow disk. That alone would fail seed 75012602032, which fetches 2,164 pieces singly between fast disks. There only each second in which such a blob arrived is left out.
- `operator.cpp` passes over a sound non-member only if the network is cut, either way, between it and a live member.
- `notices.cpp`: a missed verdict has its own count. It excuses the recovery and the unsaved work; later leavers are still judged, and a pause is excused only after two.
- `Story.SeedsWithDiskTroubleCongestionOrReservesPass` runs the four former open seeds and 13 more.

### Signals

- Second reading of 5d6d4a4e: **as strict as before.** d278f407 made a resume that has itself computed the result again stop with "fell silent in `finish`", since the user had not been told of the stalled holder (docs/cluster.md). The test still expected that first resume to publish. It now asserts the refusal (status 1, nothing printed), and resumes again. Every earlier assertion, wait and fault is unchanged.
