# Fault tests that were changed

**Problem.** When a fault test fails, the easy cure is to loosen it. So our rule is to fix the system; and if the test itself
was wrong, a reviewer who did not change it checks that the new one is as strict. This page keeps those verdicts.

Most rows are about [the simulator](simulator.md). Its checkers *excuse* some outcomes that no system could avoid, such as a result
with one copy when only one disk works, and an excuse that is too wide hides bugs. Its *model* is a serial run of the same job, and
its *operator* repairs machines when a job stays paused.

The first table has the changes up to b8d941b, and [the second](#tests-that-others-had-changed) those from there
to 2da63b1. The later sections have the rest.

| change | was the test wrong? | is the new one as strict? |
| --- | --- | --- |
| the store's test of a kill during compaction: the blobs that it keeps now lie among dead ones | yes, compaction never had to move them | stricter |
| the store's lock: the grandchild leaves by `_exit` | yes, it joined a thread that it did not have | yes |
| Python: the job says that it is in round 30 | yes, status lags while a callback blocks | yes, and the kill comes later |
| cluster: older certificates, two rules for cuts, resets let through, the paced worker's wait | yes | yes |
| simulator: repair only from a whole copy | yes | yes, and it now covers having no copy at all |
| a one-way cut turns two-way after 20 s | yes, for two cuts at once | no; now only while there is a second cut |
| the time limit counts a slow disk | yes | nearly; now only on a live machine |
| the operator frees disks when all members' are full | yes | no; now only if a cut can explain why no other machine joins |
| a one-copy result after a full disk | yes | no, any full disk excused it for ever; now only if no other member's works and is in reach, and two copies once made must stay |
| a rollback after a callback throws | yes | no; now only after a replay |
| the model takes a merge's rounds from the engine | beyond 64 blocks | no; it counts them itself again, but for arrays beyond 64 blocks |
| blocks on living workers may move at a commit | yes | no; now only to another worker, and if they have not run past the commit |
| a result's second copy is not asked for behind a cut, once a disk has been full (357eaf2) | yes, only a disk within reach is promised | no, a disk that was full long ago excused it; now only while one is full |
| bad copies: the old disk is older than a whole merge (1fbdc2e) | yes. In 48 runs of the old steps, the 24 with both commits in one merge went on from that disk, each to the right catalog | yes, it asserts the same |
| the model's `conclude` phase (9b2bfc0) | no, it lacked scans and spread arrays | stricter: their last callbacks must find the model's state, in the model's round |
| the checker of how far blocks run ahead skips redistributions (9b2bfc0) | it would have thrown, as they have no links | yes, none was simulated before. Their messages are checked, but not how far a block runs ahead in one |
| changed input: the census's own message will do (7f26aa3) | yes, the census may notice first | yes: still status 2 and no catalog, and a new test demands the library's message of a job that does not look |
| a one-copy result whose swap lands late is judged by when it was sent (96655c6, cbf35e0) | yes, a swap cannot be called back | not at first, as a disk that filled after the sending excused it; yes since cbf35e0 |
| the same excuse, narrowed to while a disk is full (941a75f) | it was too lax | stricter: a disk counts as full only after a full-disk fault, so every result that it excuses was excused before |
| the `recovery` benchmark stops its machine at 50% of the undisturbed time, not 60% (65b3b76) | yes, a quick run had ended by then | it is a measurement with no limit, and still demands the answer and a recovery. There is a sixth less work to redo, and its table says "halfway" |

## Tests that others had changed

These are the changes from b8d941b on. What had grown lax was made strict again in 2da63b1.

| change | was the test wrong? | is the new one as strict? |
| --- | --- | --- |
| Slurm: wait for a final state, not merely for none of three others (4c690ee) | yes. Polled as fast as can be, 6 of 8 warned jobs showed `RUNNING`, `SIGNALING`, `RUNNING`, `FAILED`; the test took the second for the end and returned the third | yes, it demands the same final states and output. `wait_for` now fails once the job has ended, rather than while it is ending |
| before a cut heals, the machines killed behind it lose the packets that they had queued (`lose_all_but`) | yes, their late heartbeats looked like a copy's return ([flaky-tests](flaky-tests.md)) | yes, no assertion or limit changed. It no longer meets such a heartbeat, which may end a pause for a moment but cannot give an answer |
| the harness notices a reused pid, and it and the audit skip a log's note that was cut short | yes | yes: a pid is not reused while its session has members, and a cut note could never be read |
| the judge's limit on a stall, from 45 to 60 s | no, and no run had failed it | no; it is 45 s again |
| the audit's job: new steps, slower restores, and 60 blocks with hot spells and floods | it reached too little | stricter, and one host still runs 30 blocks. A skipped hot spell would have passed, and now fails |
| the audit's check of the result's second copy | yes, any late fault switched it off | stricter: one copy must be admitted, and all others harmed. A holder is excused only for a ruined disk |
| "the last status is done" became "done is seen, and never taken back" | yes, with many watchers the last answer may be to an earlier question | stricter |
| simulator: a crowded link in 1 seed of 10, and faults aimed at a gathering in 3 of 8 | no | no: crowding excuses evictions and rollbacks, and aimed faults no longer land in mid-job. The campaign now has 36,000 seeds, of which about 20,000 have neither |
| the stories of seeds 524514, 247875 and 135200 run without gathering or reports of slow rounds | no | 247875 still fails with its fix undone. 135200 still lands late, and now asserts it. 524514 passed without asking the machine that was given up on; a new story with no pinned seed does not |
| two planted bugs follow the new mailbox | the source had changed | yes, the same checkers catch them |
| `test_crowding.py`: the receiver is the coordinator | yes, a case passed without the fix | stricter. It allows one recovery, as [the journal](crowded-links.md) explains |
| the cost model's narrow network, from 64 KiB to 1 MiB | yes, pairs lost when measured at 64 KiB | no, the size alone could explain the choice. Both networks now get 256 KiB |
| placement: 64 runs for a worker, not 8 | the rule had changed | yes, still an exact count |
| smoothing is tested through the whole window | the function had gone | nearly; infinities and land now lie side by side again |

## The judge's measure of a stall (3afaec6)

The *judge* is the program that passes or fails a run of [the audit](../docs/audit.md), and a *stall* is a time in which a job
gets no further than it has been. In the audit of 1d62e9b one job stalled for 62 s, where the judge allows 45. The measure was
then changed, and a reviewer who had not changed it checked it. The limit, the faults and the seed are as they were.

**Was the test wrong? Yes, in that one respect.** The job asked for `--commit 40`, and its callbacks were not deterministic. The design
demands a rollback then, and no commit before round 40; progress is promised only once faults "end, or hold still". Between 11 s and 62 s
no attempt showed a round beyond 28, so no commit was due. The first attempt passed round 40 just as a partition began.
One rollback of the ten, at 18.1 s, followed a cut that nobody had made. That may cost time, but the judge must count it.

**Was the new one as strict? No.** It excused every redone round after any rollback near a fault. Each of these made-up records fails
the old measure, and passed the new one:

| record | what closes the gap |
| --- | --- |
| one fault that lasts, and rollbacks without end | a fault explains one rollback, however many machines noted it |
| one fault, and then replays without end | a round is excused once between two rollbacks, and never after the last |
| a rollback some seconds after each fault has healed | it must come within 1.5 s of the fault's end, not 5 |
| it passes round 40 each time, and never commits | an attempt that reached a due commit is not excused at all |
| after each recovery its rounds take 4.5 times as long | no more is excused than those rounds took the first time |
| one fault, a recovery of 40 s, and 8 s of redone rounds; or ten recoveries of 4 s | what is excused is work that a *later* fault threw away, so the last attempt counts |

They are in `tests/audit/test_stalls.py`. The measure now equals the old one for `--commit auto`, and wherever fewer than two rollbacks
fall in a stall. It is still more lenient in one way, which is its purpose: waits that add up to less than 45 s no longer fail a job by being added
to the work that faults threw away.

The job of the audit measures 62.1 s by the old measure, 18.8 s by that of 3afaec6, and **32.2 s** now; 62.1 s if its faults are struck from
the record. That record is older than the field `commit_every`, so the 40 was supplied by hand; a short rehearsal shows that `series.py` now notes it.

### That tightening (157860a), checked by a third reviewer
**It is as strict as the measure before 3afaec6, but for work that faults threw away, with one gap.** (4913031 changed only this page.)

- In 1,500 random made-up records, with faults of up to 1 s, it never excused more than the rounds that a fault undid before a commit was due,
  at the pace of their first time. Under `--commit auto` it excused nothing.
- The two real stalls measure 62.1 and 87.8 s by the old measure, and 32.2 and 87.5 s by this one, with `--commit 40` supplied by hand.
- **The gap, [since closed](#the-last-changes-to-the-audit):** it blames a rollback on any fault that is in force and not yet blamed, and a machine that is gone for good is in force
  until the end. So each such fault that the job survived without a rollback can excuse one later attempt that it did not undo. With four of them
  at the start, nine rollbacks without a cause measure 36.3 s, and pass; the old measure gives 54.3 s. The audit of 29d42fe was therefore measured both ways: its longest stall is 35.0 s by each.

## Tests that were made strict again (2da63b1), and one new story (3a004fc)

| change | verdict |
| --- | --- |
| a stall's limit of 45 s; a hot spell in exactly every third lap; odd floats side by side | stricter, and nothing was taken away |
| one size of value for both networks | stricter: only the network can explain the choice |
| 36,000 seeds | stricter: they include the old 20,000, and 9/10 × 5/8 of them, about 20,250, are neither crowded nor aimed at a gathering |
| `AnEndingLandsLate` | stricter: it asserts the late landing and the one copy |
| `ACutHealsBeforeTheLastTryForASecondCopy` | it fails without the call of `ask_the_hopeless`, and no other story does |
| `ALaterCutMendsADamagedCopy` | it fails with 3a004fc undone, and without the new line in `Keeper::hold_own` alone. No story, and none of the 36,000 seeds, fails without the one in `Keeper::sync` |

## The last changes to the audit

A reviewer who had written none of the system made these, and [another checked them](#every-change-from-92a6c01-to-f28a740). No limit, seed or workload was changed, and by
the new checker and judge the records of four runs on separate machines have the verdicts and the longest stalls that they had.

| change | what was wrong, and why the new one is as strict |
| --- | --- |
| a stall: an attempt is excused only if it reached no new round later than 1.5 s after a fault began (83d9265) | A lasting fault excused a rollback that it had not caused. This is one more condition on top of the old ones, so it can only excuse less. Of 1,500 random made-up records none measures less, and 64 measure more. A livelock of 54.3 s behind four lasting faults measures 54.3 s |
| made-up records end with their last status (83d9265) | The wait for a lasting fault's mending counted as a stall, which helped two cases to pass |
| a launcher may lack the result only if its disk was ruined near the end, and only such a holder counts as a copy (83d9265) | Any ruin during the job excused the launcher, and `hide_every_disk` ruins all. Any late fault, even a pause, made it count as a holder |
| new checks (83d9265) | A crash of `status` was dropped unseen, and its time was printed but had no limit. A killed launcher or worker was excused without a fault. Two checks passed if their notes were missing, and eight breaches had no forgery |
| the watcher drops a last job that no machine has begun, 15 s after the time is up (8bf780d) | It sees a job end before the machines do. In a rehearsal it turned to a next job in the last moment, and waited for it for ever; the judge called that a hang. A job that any machine began is still judged |
| an extra fault at each move (97c7987) | It adds faults: [the figures](audit.md#a-fault-for-each-move) |

## Every change from 92a6c01 to f28a740

A reviewer who had made none of them read every change to an existing test, and tried to break those that matter. **Two had grown lax, and are strict again.**

| change | was the test wrong? | is the new one as strict? |
| --- | --- | --- |
| the watcher drops a last job (8bf780d) | yes, it waited for ever for a job that nobody was to begin | **no.** If the machines hung in the job before until the time was up, it deleted the only record of that wait. It also deleted its notes of a job that the ledger had shown and then lost. Now it drops a job only if it never saw a coordinator, and waited for no longer than a stall may last. `test_series.py` has both cases, which fail with 8bf780d's watcher |
| `stripe() == 16` was removed from a test of the fetcher (d2d675d) | yes, the stripe is now all blocks | **not quite:** nothing asserted its value, though a new test fails if it is 0. It is asserted again |
| the trigger `call:again` fires (703ebfa) | yes, it never had: its faults struck when their wait ran out | yes. It changes the runs of 13 of the first 600 seeds, and no draw. All 36,000 pass with the trigger and without it, and reach the same paths; each that more than 5 seeds reach, within 7% as often. Every planted bug is still caught |
| `as_first_found` clears that trigger (703ebfa) | no | yes, it keeps those three runs as they were. Seed 167108 has the same digest either way, and its story fails without `Keeper::fill_gaps`, as do the five of `keeper_test.cpp` |
| the planted bug `delete-a-copy-early` drops the first listed part, and not the last (0445010) | no, the list became a set | yes, the same checker catches it in seed 1 |
| the measure of a stall, and where made-up records end (83d9265) | yes, it excused too much | stricter. Of 600 random records none measures less than at 92a6c01, and 70 measure more. The old tests of stalls still pass |
| the checker's narrower excuses, and its new checks (83d9265) | yes | stricter. It rejects every forgery of 92a6c01, for the same reason. It lets exit status 2 pass as no crash, for the sake of `status`, but still fails a launcher for it |
| an extra fault at each move (97c7987) | no, but few faults met a move | yes. The slots draw the same faults, and the judge's least counts are of faults that really struck. But as with any fault that outlasts its slot, the victim's next one comes late or not at all, so a seed does not repeat a series of before |
| `test_status_follows_a_job_through_a_death` wants the machine shown as dead | yes, status names every machine, so it could not fail | stricter |
| `BacksOffForTwoSecondsAtMost` shares a function with a new test (a643a2c) | no | yes, both fail without the socket's option |
| the checker of endings wants the last round no earlier than the last commit (c07dd2f) | no | stricter |
| the README's first job, and how often a series commits | no | yes, they moved unchanged to `test_documents.py` and `test_series.py` |
| `MergeKind::array`, `finished_blocks_`, `change_build_id`, `with_failing`, the build of `huge_merge` | no | yes, only names and shared functions changed |

Up to 6afdf54 one more test changed: `test_the_file_behind_other_kinds_of_array_is_watched` writes its file in the classic model, which its new case needs.
It asserts the same.

**The shim under a sanitizer.** Every cluster test that paces its workers hung in the build with Clang's sanitizers, and none of them was marked to run there.
The sanitizer reads the clock before the shim is ready, which now passes that call straight on. No test's limits or steps changed, and one of them is now
marked `sanitized`. All 896 tests of `tests/cluster` and `tests/audit` then passed in that build, at e226840.
At 523d69a, 912 of 913 did. The other bounds a worker's peak memory by 320 MB, and measured just over that in two of its three runs under the sanitizers, which take
memory of their own. The real build measures 298 MB. The test is not marked `sanitized`, and its limit stays.

## Those mends, checked in turn

A reviewer who had written none of them read each, and then broke what it guards. **Each is as strict as what it replaced, and each can fail.**

| change | is it as strict? | what made it fail |
| --- | --- | --- |
| the watcher keeps its last job (07b9acd) | Stricter than 8bf780d: it drops a job in fewer cases, and the judge fails a kept job that was never done. The limit of 45 s only moved to another file, and the test's two old cases remain | Four changes to the watcher, each caught: always drop, never drop, forget a coordinator that it saw, and ignore the coordinator |
| the stripe is asserted again (2370663) | Yes, an exact value as before. It is now the count of blocks, as d2d675d meant | Half that stripe, which the fetcher's three other tests let pass |
| the shim under a sanitizer (f780267) | Yes. Only a reading of the clock before the shim has loaded goes unshifted, and one more test runs under the sanitizers | With a shim that never counts as loaded, all three tests of clocks fail |
| `test_no_connection_is_kept_to_a_machine_that_lost_power` (6afdf54) | It is new, and replaces nothing. It shows that the connections end, but neither how soon nor that no transfer times out afterwards | Without `probed_while_idle`, two connections were still open after 120 s. With it, the test passed in all five runs |

**The shim's mend was incomplete.** A program of three lines, built with Clang's address sanitizer, still hung under it. The first reading of the clock
after loading looked up the real function; that allocated, and the sanitizer's allocator read the clock again. The tests had not met this.
The function is now looked up as the shim loads (778b44e), and that program ends with its clock shifted. The three tests of clocks, the one above and the
`sanitized` one that uses the shim pass with and without the sanitizer. No test's limits or steps changed.

**That last change (778b44e), checked by a reviewer who did not write it: it is as strict.** It touches no assertion, limit, step or seed, and
only a reading of the clock before the shim has loaded goes unshifted, as before. The dials are mapped before the lookup, so a shifted reading never finds them
missing. Two small programs built with Clang's address sanitizer both hung under the shim of before (stopped after 4 s), and both end under this one, with the
wall clock shifted by exactly the dial. `time` and `gettimeofday` are shifted too, and the monotonic clock is left alone. The three tests of clocks pass in the ordinary build.
No test in the tree is known to fail with the change undone, as only those programs met the hang.

## The round of real data, from 19c4ca3 (2027-01-05)

A reviewer who wrote none of these changes read every modification of a test since 19c4ca3, up to d82d1a4, and
the reported changes to tests that are newer than that. No test file was deleted. The first table has the changes to fault
tests and to the simulator.

| test | commit | why it changed | verdict |
| --- | --- | --- | --- |
| The model's count of rounds | 23e34a0, 5ad940e | A condition is now broadcast in a round of its own, and jobs have windows and merges along axes. | It is as strict. It still predicts the round and state of every callback, and the old seeds draw the same plans and faults. |
| The checker of recoveries | 755811c | A machine on which a callback throws is now evicted, as issue 12 asks. | It is as strict. Only a machine on which a callback really threw counts as a victim, and it counts as one death. |
| The checker of endings | 755811c | A job may fail if a bad machine is the only one that it can use. | It is stricter for the old seeds. In the new ones, even a clock jump excused a sound job for failing on one machine. That excuse is narrower now. |
| The checker of liveness, and the operator | 755811c, 997793e | A hang is noticed after 30 s at the soonest. | They are as strict. The extra time and the extra repair apply only with the new faults, and the operator still waits 18 s. |
| The checkers of commits, merges and copies | 21a0760, 676a146 | Output is now part of a commit and of an ending. | They are stricter. The count of copies is now also checked during a pause that names no blocks. |
| The checker of pauses, for a result that fits no store | 676a146 | Issue 12 asks for this pause. | It is as strict. The pause may last only while the disk of every live member is full. |
| The checker of pauses, for blocks that cannot be spilled | 0434981 | Issue 13 adds spilling. | It was too lax, since the full disk of a dead machine excused the pause. It now has to be a live member's. |
| The planted bug `restore-without-a-window` | 5ad940e | Its name matched a new rule by accident, which moved it to other seeds. | Its seeds should not have changed. It has its old ones again, and is caught in seed 33. |
| The planted bugs `mislabel-a-commit` and `fold-a-restored-partial-twice` | 3f9aa84, f40d75b | The code that they edit had changed. | They are the same bugs, and the same checkers must catch them. |
| Damaged frames, and frames of another job | 5c4a1b8 | TLS replaced the frames' checksums, as issue 12 asks. | They are as strict for damage on the wire. Damage in the sender's memory before encryption is now caught only for replicas. |
| A large frame lets other work run | 5c4a1b8 | No checksum is computed before the first write. | The old limit is obsolete. The new one allows 8 MiB to be written first, which is the size of one former segment. |
| A death in each round of the census | d366530 | The plan has 14 rounds, where it had 11. | It is as strict. A new test shows that there is no round 15, and fails if the plan grows again. |
| A cut while machines share chunks | eb24789 | The machine that is cut off may be the coordinator, and finish alone. | The old test was wrong. The new one is stricter, since all three machines must end well. |
| The order of dimensions on a restored block | b075de8 | Its two deaths could take both copies of a commit. | The old test was wrong. The new one also shows that the block moved. |
| Lost Zarr chunks and drafts, and the tests' Zarr reader | 0eebf1f, 9fc1589 | The files have new names. | They do the same harm and demand the same outcome. A failed job need no longer leave a draft. |
| The fault campaign's choice of a load | 423127b | It gained jobs that write output. | It is as strict, and draws the same numbers in the same order. |

These tests had not been edited, but the census's new plan and output had taken away what they tested.

| test | what had happened | what was done |
| --- | --- | --- |
| The catalog is reported only once its name is synced | It asked for two syncs, and the draft alone now has two. With the folder's sync removed from the library, it still passed. | It counts the file's syncs apart from the folder's, and fails on that change. |
| A death while smoothing in stages | There were 16 batches and there is now one, so round 25 had become the end of the last merge. | It asks for three batches, so that round 25 is inside the second, and it asserts that the job is that long. |
| A death while blocks take their snapshots in batches | Round 3 used to follow two batches of snapshots. It now comes before any snapshot is finished. | That case stays, and a new one kills a machine after two windows. |
| `test_gather.py` | The census no longer gathers, so no real machine died during a gathering, and the spare machine was never used. | Each case now also runs on a job that gathers a list. |

The other changes are to tests without faults.

| test | commit | why it changed | verdict |
| --- | --- | --- | --- |
| `auto` spends a fiftieth of the run on commits | 54d8feb, ffdc7f8 | Issue 12 forbids its gaps of 200 s. | It is as strict. The factors are the same, and the slack is 3.1 laps, as before. A new test holds the old prices to a minute. |
| `auto` commits after every costly window | 2c59a21 | The price of a window fell from 10 s to 2 s, and no reason was given. | It had grown lax. At 10 s it failed, because its window was so small that the state between windows was dear too. It has 10 s again, with a window ten times as large. |
| Each chunk is inflated once | ceeb854 | It gained a failure timeout of 60 s for busy hosts. | Its counts are unchanged, but it no longer shows that they hold at the default timeout. |
| A machine takes only its rows of a chunk | 752f61a | Input may now be mapped, and its cut no longer divides rows. | The limit was the same, but the workload was easier. Both cuts now run. |
| The opens and stats of each file | 4ccb89d | Reads of a machine's own copy are now checked each time. | It is stricter on one host, and no longer bounds `fstat` on several, as the new design requires. |
| The first fault among many files, and a file that changes | d4f2139, 4ccb89d | All headers are read before grids are compared, and the check of files moved into the library. | They are as strict, except that a bad header is now named before an earlier grid that does not match. |
| Refusals of model grids, unset arrays, one thread in a worker, the catalog's pages, the census's fetcher, and the map | cbb926c, b02e718, a262ea8, 2b27179, d4f2139 | The behavior or the class that each tested was replaced on purpose. | They are obsolete, and the new behavior has tests of its own. The map's margins are a few pixels wider. |

**What was run.** Each restored test and each new case ran once, and passed. With the narrower excuses, the simulator passed all 67,000 seeds of its six campaigns.
The restorations have not yet been checked by anyone but their author.

**One fault test failed, and its steps are unchanged.** In `test_gather.py`, the census on five machines with the death of m0 left one
survivor that could give the catalog, where the test demands two. We reproduced it by making m1 the coordinator. The output's replicas are then m3 and m0, and m0 has the
only disk that the test does not stall. So m0 syncs the catalog and dies, m3 syncs it a moment later, and the job ends with those two as its holders before the death
can be noticed. The catalog was right and both copies had been synced, so we think that the test is wrong for the census. The proposed replacement waits for the
eviction of such a victim before it frees the other disks.

**A second reviewer checked that proposal: the old test is wrong for the census, but the proposal is not as strict.** The reviewer made m1 the coordinator,
and ran the old steps three times on each load. Each census ended on m3 and m0 with no recovery, and each of the two then wrote the right catalog alone, m0 once it
had power again. That is what is promised, so it is wrong to demand two holders among the survivors. But the gathered list left two survivors with the result each time,
so nothing shows that its case is wrong, and the proposal changes its timing too. With either load, no case would be left in which the other disks come back
while the only machine that could sync is dead and not yet evicted. A replacement must leave the list's steps alone, and keep that order of events for the census.

A third reviewer checked the replacement that went in. Only the census waits for the eviction, and it still demands two survivors that can
each give the catalog. A new case keeps the old steps and timing, and demands two holders once the dead machine is back. So no order of events was lost.

**What is still open.**

- The checker of endings still excuses a sound job that fails on a bad machine if the run also had a cut, a pause or a fault of a disk or of the ledger, even one that ended long before.
- The checker of pauses does not ask whether another machine had room for blocks that could not be spilled.
- The output has a third replica only from 16 machines on, and no test in `tests/cluster` kills one of three.

**Later changes, up to 1f3eea4.** The first reviewer read these too, but did not run them.

| test | commit | why it changed | verdict |
| --- | --- | --- | --- |
| The census's death among five machines | 26d873e | A dead machine that had synced the catalog may rightly be one of its holders. | The old case was wrong. The two cases that replace it are together as strict, and stricter than the first proposal. |
| The audit's job, lanes and checker | de2a19f | They gained windows, tables and censuses of files. | They are stricter. The old lanes keep their workload, draws and limits, and an output must now be right when it first appears. |
| `test_node.py`, `test_operator.py` and `test_outputs.py` | 17ba10f, 7383dd1 | They gained regression tests. | No existing test in them changed. |

Another reviewer read the six commits that made tests strict again (1e5776e to 9af3697). Each only adds cases or assertions, or narrows
an excuse, and all passed in `make test`.
