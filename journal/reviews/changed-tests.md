# Reviews of fault tests that were changed

2027-01-04 and 2027-01-05

When a fault test fails, the easy cure is to loosen it. So our rule is to fix the system. If the test itself was wrong, a reviewer
who did not change it checks that the new one is as strict. This page keeps those verdicts, oldest first. Tests and functions have
their present names.

Most rows are about [the simulator](../simulator.md). Its checkers have *exemptions* for outcomes that no system could avoid, such
as a result with one replica when only one disk works. An exemption that is too wide hides bugs. The simulator's *model* is a
serial run of the same job, and its *operator* repairs machines when a job stays paused.

## Changes up to b8d941b

| the change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| In the store's test of a kill during compaction, the blobs that are kept now lie among dead ones. | Yes. Compaction never had to move them. | It is stricter. |
| In the test of the store's lock, the grandchild process leaves by `_exit`. | Yes. It joined a thread that it did not have. | Yes. |
| In a Python test, the job itself says that it is in round 30. | Yes. Status lags behind while a callback blocks. | Yes, and the kill comes later. |
| The cluster tests have certificates with earlier dates, two firewall rules for a partition, a rule that lets resets through, and another wait for a worker whose sends are limited. | Yes. | Yes. |
| The simulator demands a repair only from an intact replica. | Yes. | Yes, and it now also covers having no replica at all. |
| A one-way partition becomes two-way after 20 s. | Yes, if there were two partitions at once. | No. It now does so only while there is a second partition. |
| The time limit allows for a slow disk. | Yes. | Nearly. It now does so only for the disk of a live machine. |
| The operator frees disks when those of all members are full. | Yes. | No. It now does so only if a partition can explain why no other machine joins. |
| A result may have one replica after a disk was full. | Yes. | No. The checker allowed one replica if any disk had ever been full. It now allows that only if no other member that can be reached has a working disk, and it fails if a second replica is made and then dropped. |
| A rollback is allowed after a callback throws. | Yes. | No. It is now allowed only if a replay came first. |
| The model takes the number of a merge's rounds from the engine. | Only for more than 64 blocks. | No. The model counts the rounds itself again, except for merges of arrays with more than 64 blocks. |
| Blocks of live workers may move at a commit. | Yes. | No. They may now move only to another worker, and only if they have not run past the commit. |
| Once a disk has been full, a second replica of the result is not demanded of a machine behind a partition (357eaf2). | Yes. We promise one only if a disk can be reached. | No. A disk that had been full long ago was enough for the exemption. It now applies only while a disk is full. |
| In the test of bad replicas, the old disk is now older than a whole merge (1fbdc2e). | Yes. In 48 runs of the old steps, the 24 that had both commits within one merge went on from that disk, and each gave the right catalog. | Yes. It asserts the same. |
| The model has a `conclude` phase (9b2bfc0). | No, but it lacked scans and scattered arrays. | It is stricter. The last callbacks of those steps must find the model's state, in the model's round. |
| The checker of how far blocks run ahead skips redistributions (9b2bfc0). | It would have thrown, since they have no links. | Yes, since none was simulated before. Their messages are checked, but not how far a block runs ahead in one. |
| The test of changed input accepts the census's own message (7f26aa3). | Yes. The census may notice the change before the library does. | Yes. It still demands status 2 and no catalog, and a new test demands the library's message from a job that does not check for itself. |
| If a result has one replica and its write to the ledger lands late, the checker uses the time at which the write was sent (96655c6, cbf35e0). | Yes. A write cannot be called back. | Not at first, because a disk that filled after the sending also gave an exemption. It is as strict since cbf35e0. |
| The same exemption applies only while a disk is full (941a75f). | It was too lax. | It is stricter. A disk counts as full only after a full-disk fault, so every result that is exempt now was exempt before. |
| The `recovery` benchmark stops its machine at 50% of the undisturbed time, and not at 60% (65b3b76). | Yes. A quick run had already ended by then. | It is a measurement with no limit, and it still demands the right answer and a recovery. There is a sixth less work to redo, and its table says "halfway". |

## Changes from b8d941b to 2da63b1

What had become lax was made strict again in 2da63b1.

| the change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The Slurm tests wait for a final state, where they used to wait for any state but three (4c690ee). | Yes. When polled as fast as possible, 6 of 8 jobs that Slurm had warned showed `RUNNING`, `SIGNALING`, `RUNNING`, `FAILED`. The test took the second for the end, and then returned the third. | Yes. It demands the same final states and output. `wait_for` now fails once the job has ended, and not while it is ending. |
| Before a partition heals, the machines that were killed behind it lose the packets that they had queued (`lose_all_but`). | Yes. Their late heartbeats looked like the return of a replica ([flaky-tests](../flaky-tests.md)). | Yes. No assertion or limit changed. The test no longer meets such a heartbeat, which may end a pause for a moment but cannot lead to an answer. |
| The harness notices a reused pid. It and the audit skip a log entry that was truncated. | Yes. | Yes. A pid is not reused while its session has members, and a truncated entry could never be read. |
| The audit's limit on a stall went from 45 to 60 s. | No, and no run had failed it. | No. It is 45 s again. |
| The audit's job has new steps, slower restores, and 60 blocks with hot periods and bursts of traffic. | It reached too little of the system. | It is stricter, and on one host it still runs 30 blocks. A hot period that was skipped would have passed, and now fails. |
| The audit's check of the result's second replica was tightened. | Yes. Any late fault switched it off. | It is stricter. A job with one replica must say so, and all other machines must have met a fault. A holder is exempt only if its disk was ruined. |
| "The last status is done" became "done is seen, and never taken back". | Yes. With many observers, the last answer may be the reply to an earlier question. | It is stricter. |
| The simulator has a congested link in 1 seed of 10, and aims faults at a gather in 3 of 8. | No. | No. Congestion exempts a run from the limits on evictions and rollbacks, and aimed faults no longer land in the middle of the job. The campaign now has 36,000 seeds, of which about 20,000 have neither. |
| The stories of seeds 524514, 247875 and 135200 run without a gather and without reports of slow rounds. | No. | 247875 still fails with its fix undone. In 135200 the write still lands late, and the story now asserts that. 524514 passed even without the retry of the machine that had been given up on, so we added a story that does not, and that depends on no seed. |
| Two planted bugs were adapted to the new mailbox. | The source had changed. | Yes. The same checkers catch them. |
| In `test_congestion.py`, the receiver is the coordinator. | Yes. One case passed without the fix. | It is stricter. It allows one recovery, for the reason that [the page on congestion](../congestion.md) gives. |
| The cost model's test of a narrow network uses values of 1 MiB, and not 64 KiB. | Yes. When we measured 64 KiB, pairs lost. | No. The size alone could then explain the model's choice. Both networks now get 256 KiB. |
| The test of placement expects 64 ranges for a worker, and not 8. | The rule had changed. | Yes. It is still an exact count. |
| Smoothing is tested through the whole sweep. | The function that it called had gone. | Nearly. Its input now has infinities beside land again. |

## The audit's measure of a stall (3afaec6)

A *stall* is a time in which a job gets no further than it has already been. `check_series.py`, which passes or fails a run of
[the audit](audit-on-separate-machines.md), allows a stall of 45 s. In the audit of 1d62e9b, one job stalled for 62 s. The way of measuring
a stall was then changed, and a reviewer who had not changed it checked it. The limit, the faults and the seed stayed as they
were.

**Was the old test wrong? Yes, in that one respect.** The job asked for `--commit 40`, and its callbacks were not deterministic.
The design then demands a rollback after each fault, and no commit before round 40, and it promises progress only once faults
"end, or hold still". Between 11 s and 62 s no attempt showed a round beyond 28, so no commit was due. The first attempt passed
round 40 just as a partition began. One of the ten rollbacks, at 18.1 s, followed a report of a partition that nobody had
injected. The system is allowed to lose time in that way, but the check must count it.

**Was the new one as strict? No.** It exempted every round that was redone after any rollback near a fault. Each of these made-up
records fails the old measure, and passed the new one:

| the record | the rule that now rejects it |
| --- | --- |
| One fault lasts, and rollbacks never end. | A fault explains only one rollback, however many machines noted it. |
| There is one fault, and then replays never end. | A round is exempt only once between two rollbacks, and never after the last rollback. |
| A rollback comes some seconds after each fault has healed. | The rollback must come within 1.5 s of the fault's end, and not within 5 s. |
| The job passes round 40 each time, and never commits. | An attempt that reached a round at which a commit was due is not exempt at all. |
| After each recovery the job's rounds take 4.5 times as long. | No more time is exempt than those rounds took the first time. |
| There is one fault, a recovery of 40 s and 8 s of redone rounds; or there are ten recoveries of 4 s. | Only work that a *later* fault threw away is exempt, so the last attempt counts. |

These records are in `tests/audit/test_stalls.py`. The measure now equals the old one under `--commit auto`, and whenever a stall
has fewer than two rollbacks. It is still more lenient in one way, which is its purpose. Waits that add up to less than 45 s no
longer fail a job just because work that faults threw away is added to them.

The audit's job measures 62.1 s by the old measure, 18.8 s by that of 3afaec6, and **32.2 s** now. If its faults are struck from
the record, it measures 62.1 s again. That record is older than the field `commit_every`, so we supplied the 40 by hand. A short
local run shows that `series.py` now records it.

### That tightening (157860a), checked by a third reviewer
**It is as strict as the measure before 3afaec6, except for work that faults threw away, and except for one gap.** (4913031 changed only this page.)

- In 1,500 random made-up records, with faults of up to 1 s, it never exempted more than the rounds that a fault undid before a
  commit was due, at the speed at which they first ran. Under `--commit auto` it exempted nothing.
- The two real stalls measure 62.1 and 87.8 s by the old measure, and 32.2 and 87.5 s by this one, with `--commit 40` supplied by hand.
- **The gap has [since been closed](#the-last-changes-to-the-audit).** The measure blamed a rollback on any fault that was in
  force and had not yet been blamed, and a machine that is gone for good is a fault that stays in force until the end. So each
  such fault that the job had survived without a rollback could exempt one later attempt that it did not undo. With four of them
  at the start, nine rollbacks without a cause measure 36.3 s and pass, where the old measure gives 54.3 s. The audit of 29d42fe
  was therefore measured in both ways, and its longest stall is 35.0 s by each.

## Tests that were made strict again (2da63b1), and one new story (3a004fc)

| the change | verdict |
| --- | --- |
| The limit on a stall is 45 s. A hot period must come in exactly every third iteration. Unusual floats lie side by side in the test of smoothing. | They are stricter, and nothing was taken away. |
| The cost model's test uses one size of value for both networks. | It is stricter, since only the network can now explain the choice. |
| The campaign has 36,000 seeds. | It is stricter. They include the old 20,000, and 9/10 × 5/8 of them, or about 20,250, have neither congestion nor faults aimed at a gather. |
| `AnOutcomeLandsLate` | It is stricter. It asserts that the write lands late, and that there is one replica. |
| `APartitionHealsBeforeTheLastTryForASecondCopy` | It fails without the call of `try_flapping_machines`, and no other story does. |
| `ALaterCheckpointRepairsADamagedReplica` | It fails with 3a004fc undone, and also without just the new line in `ReplicaManager::hold_own`. No story, and none of the 36,000 seeds, fails without the new line in `ReplicaManager::sync`. |

## The last changes to the audit

A reviewer who had written none of the system made these changes, and
[another checked them](#every-change-from-92a6c01-to-f28a740). No limit, seed or workload was changed. Under the new checks, the
records of four runs on separate machines have the same verdicts and the same longest stalls as before.

| the change | what was wrong, and why the new test is as strict |
| --- | --- |
| An attempt is exempt from the measure of a stall only if it reached no new round later than 1.5 s after the fault began (83d9265). | A lasting fault could exempt a rollback that it had not caused. This is one more condition on top of the old ones, so it can only exempt less. Of 1,500 random made-up records none measures less, and 64 measure more. A livelock of 54.3 s behind four lasting faults now measures 54.3 s. |
| Made-up records end with their last status (83d9265). | The wait for a lasting fault to be repaired had counted as a stall, which helped two test cases to pass. |
| A launcher may lack the result only if its disk was ruined near the end of the job, and only such a machine still counts as a holder (83d9265). | A disk that was ruined at any time during the job had exempted the launcher, and `hide_every_disk` ruins all disks. Also, any late fault, even a pause, had made the machine count as a holder. |
| There are new checks (83d9265). | A crash of `status` went unnoticed, and its time was printed but had no limit. A killed launcher or worker was accepted even without a fault. Two checks passed if their notes were missing. Eight kinds of breach had no mutated history to show that the checker catches them. |
| The observer, which is the machine that only watches, drops a last job that no machine has begun, 15 s after the time is up (8bf780d). | It sees a job end before the other machines do. In a local run it turned to a next job at the last moment, and waited for that job for ever, which was reported as a hang. A job that any machine began is still checked. |
| There is an extra fault at each move (97c7987). | It only adds faults: see [the figures](../audit.md#a-fault-for-each-move). |

## Every change from 92a6c01 to f28a740

A reviewer who had made none of these changes read every change to an existing test, and tried to break those that matter. **Two
tests had become lax, and are strict again.**

| the change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The observer drops a last job (8bf780d). | Yes. It waited for ever for a job that nobody was going to begin. | **No.** If the machines hung in the previous job until the time was up, it deleted the only record of that wait. It also deleted its notes of a job that the ledger had shown and then lost. It now drops a job only if it never saw a coordinator, and waited no longer than a stall may last. `test_series.py` has both cases, and they fail with the observer of 8bf780d. |
| `stripe() == 16` was removed from a test of the census's fetcher (d2d675d). | Yes. The stripe now covers all blocks. | **Not quite.** Nothing asserted its value, although a new test fails if it is 0. It is asserted again. |
| The trigger `call:again` fires (703ebfa). | Yes. It had never fired, so its faults were injected only when their wait ran out. | Yes. It changes the runs of 13 of the first 600 seeds, and no random draw. All 36,000 seeds pass both with and without the trigger, and reach the same rare paths. Each path that more than 5 seeds reach is reached as often as before, to within 7%. Every planted bug is still caught. |
| `as_first_found` clears that trigger (703ebfa). | No. | Yes. It keeps those three runs as they were. Seed 167108 has the same digest either way. Its story fails without `ReplicaManager::fill_gaps`, and so do the five stories of `replica_manager_test.cpp`. |
| The planted bug `delete-a-copy-early` drops the first shard of its list, and not the last (0445010). | No. The list had become a set. | Yes. The same checker catches it in seed 1. |
| The measure of a stall changed, and so did the point at which made-up records end (83d9265). | Yes. It exempted too much. | It is stricter. Of 600 random records none measures less than at 92a6c01, and 70 measure more. The old tests of stalls still pass. |
| The audit's checker has narrower exemptions, and new checks (83d9265). | Yes. | It is stricter. It rejects every mutated history of 92a6c01, for the same reason as before. It does not count exit status 2 as a crash, for the sake of `status`, but it still fails a launcher that exits so. |
| There is an extra fault at each move (97c7987). | No, but few faults met a move. | Yes. The slots draw the same faults, and the minimum counts are of faults that really were injected. But as with any fault that outlasts its slot, the victim's next fault comes late or not at all, so a seed does not repeat an earlier series. |
| `test_status_follows_a_job_through_a_death` demands that the machine be shown as dead. | Yes. Status names every machine, so the test could not fail. | It is stricter. |
| `BacksOffForTwoSecondsAtMost` shares a function with a new test (a643a2c). | No. | Yes. Both fail without the socket option. |
| The checker of outcomes demands that the last round be no earlier than the last commit (c07dd2f). | No. | It is stricter. |
| The tests of the README's first job, and of how often a series commits, were moved. | No. | Yes. They moved unchanged to `test_documents.py` and `test_series.py`. |
| There are edits around `MergeKind::array`, `finished_blocks_`, `change_build_id`, `with_failing` and the build of `huge_merge`. | No. | Yes. Only names and shared functions changed. |

One more test changed up to 6afdf54. `test_the_file_behind_other_kinds_of_array_is_watched` now writes its file in NetCDF's
classic model, which its new case needs. It asserts the same.

**The shim under a sanitizer.** The *shim* is the preloaded library with which tests limit sends, hold syncs and shift the clock.
Every cluster test that limits its workers' sends hung in the build with Clang's sanitizers, and none of them had been marked to
run there. The sanitizer reads the clock before the shim is ready, so the shim now passes that call straight on. No test's limits
or steps changed, and one of those tests is now marked `sanitized`. All 896 tests of `tests/cluster` and `tests/audit` then passed
in that build, at e226840.

At 523d69a, 912 of 913 passed. The other test limits a worker's peak memory to 320 MB, and it measured just over that in two of
its three runs under the sanitizers, which use memory of their own. The real build measures 298 MB. That test is not marked
`sanitized`, and its limit stays.

## Those fixes, checked in turn

A reviewer who had written none of the fixes read each, and then broke the code that it guards. **Each is as strict as what it replaced, and each can fail.**

| the change | is it as strict? | what made it fail |
| --- | --- | --- |
| The observer keeps its last job (07b9acd). | It is stricter than 8bf780d. It drops a job in fewer cases, and a job that is kept but was never done fails the run. The limit of 45 s only moved to another file, and the test's two old cases remain. | Four changes to the observer were each caught: always dropping the job, never dropping it, forgetting a coordinator that it had seen, and ignoring the coordinator. |
| The stripe is asserted again (2370663). | Yes. It is an exact value, as before. That value is now the number of blocks, as d2d675d intended. | Half that stripe, which the fetcher's three other tests let pass. |
| The shim works under a sanitizer (f780267). | Yes. Only a reading of the clock before the shim has loaded is not shifted, and one more test runs under the sanitizers. | With a shim that never counts as loaded, all three tests of clocks fail. |
| `test_no_connection_is_kept_to_a_machine_that_lost_power` (6afdf54) | It is new, and replaces nothing. It shows that the connections end, but not how soon, nor that no transfer times out afterwards. | Without `probed_while_idle`, two connections were still open after 120 s. With it, the test passed in all five runs. |

**The fix of the shim was incomplete.** A program of three lines, built with Clang's address sanitizer, still hung under it. The
first reading of the clock after loading looked up the real function. That lookup allocated memory, and the sanitizer's allocator
read the clock again. The tests had not met this. The function is now looked up as the shim loads (778b44e), and that program
ends, with its clock shifted. The three tests of clocks, the new test in the table above, and the `sanitized` test that uses the
shim all pass with and without the sanitizer. No test's limits or steps changed.

**A reviewer who did not write that last change (778b44e) checked it, and found it as strict.** It touches no assertion, limit,
step or seed. As before, only a reading of the clock before the shim has loaded is not shifted. The shim's shared settings are
mapped before the lookup, so a shifted reading never finds them missing. Two small programs that were built with Clang's address
sanitizer both hung under the previous shim, and were stopped after 4 s. Both end under this one, with the wall clock shifted by
exactly the amount that was set. `time` and `gettimeofday` are shifted too, and the monotonic clock is left alone. The three tests
of clocks pass in the ordinary build. No test in the tree is known to fail with the change undone, since only those two programs
met the hang.

## The round of real data, from 19c4ca3 (2027-01-05)

A reviewer who wrote none of these changes read every modification of a test since 19c4ca3, up to d82d1a4, and
the reported changes to tests that are newer than that. No test file was deleted. The first table has the changes to fault
tests and to the simulator.

| test | commit | why it changed | verdict |
| --- | --- | --- | --- |
| The model's count of rounds | 23e34a0, 5ad940e | A condition is now broadcast in a round of its own, and jobs have windows and merges along axes. | It is as strict. It still predicts the round and state of every callback, and the old seeds draw the same plans and faults. |
| The checker of recoveries | 755811c | A machine on which a callback throws is now evicted, by design. | It is as strict. Only a machine on which a callback really threw counts as a victim, and it counts as one death. |
| The checker of outcomes | 755811c | A job may fail if a bad machine is the only one that it can use. | It is stricter for the old seeds. In the new ones, even a clock jump allowed a sound job to fail on one machine. That exemption is narrower now. |
| The checker of liveness, and the operator | 755811c, 997793e | A hang is noticed after 30 s at the soonest. | They are as strict. The extra time and the extra repair apply only with the new faults, and the operator still waits 18 s. |
| The checkers of commits, merges and replicas | 21a0760, 676a146 | Output is now part of a commit and of the job's outcome. | They are stricter. The count of replicas is now also checked during a pause that names no blocks. |
| The checker of pauses, for a result that fits no store | 676a146 | Issue 12 asks for this pause. | It is as strict. The pause may last only while the disk of every live member is full. |
| The checker of pauses, for blocks that cannot be spilled | 0434981 | Issue 13 adds spilling. | It was too lax, since the full disk of a dead machine was enough to allow the pause. It now has to be a live member's. |
| The planted bug `restore-without-a-window` | 5ad940e | Its name matched a new rule by accident, which moved it to other seeds. | Its seeds should not have changed. It has its old ones again, and is caught in seed 33. |
| The planted bugs `mislabel-a-commit` and `fold-a-restored-partial-twice` | 3f9aa84, f40d75b | The code that they edit had changed. | They are the same bugs, and the same checkers must catch them. |
| Damaged frames, and frames of another job | 5c4a1b8 | TLS replaced the frames' checksums, by design. | They are as strict for damage on the wire. Damage in the sender's memory before encryption is now caught only for replicas. |
| A large frame lets other work run | 5c4a1b8 | No checksum is computed before the first write. | The old limit is obsolete. The new one allows 8 MiB to be written first, which is the size of one former segment. |
| A death in each round of the census | d366530 | The plan has 14 rounds, where it had 11. | It is as strict. A new test shows that there is no round 15, and fails if the plan grows again. |
| A partition while machines share chunks | eb24789 | The machine that is cut off may be the coordinator, and finish alone. | The old test was wrong. The new one is stricter, since all three machines must end well. |
| The order of dimensions on a restored block | b075de8 | Its two deaths could take both replicas of a commit. | The old test was wrong. The new one also shows that the block moved. |
| Lost Zarr chunks and temporary files, and the tests' Zarr reader | 0eebf1f, 9fc1589 | The files have new names. | They do the same damage and demand the same outcome. A failed job need no longer leave a temporary file. |
| The fault campaign's choice of a load | 423127b | It gained jobs that write output. | It is as strict, and draws the same numbers in the same order. |

These tests had not been edited, but the census's new plan and output had taken away what they tested.

| test | what had happened | what was done |
| --- | --- | --- |
| The catalog is reported only once its name is synced | It asked for two syncs, and the temporary file alone now has two. With the folder's sync removed from the library, it still passed. | It counts the file's syncs apart from the folder's, and fails on that change. |
| A death while smoothing in stages | There were 16 batches and there is now one, so round 25 had become the end of the last merge. | It asks for three batches, so that round 25 is inside the second, and it asserts that the job is that long. |
| A death while blocks take their snapshots in batches | Round 3 used to follow two batches of snapshots. It now comes before any snapshot is finished. | That case stays, and a new one kills a machine after two windows. |
| `test_gather.py` | The census no longer gathers, so no real machine died during a gathering, and the spare machine was never used. | Each case now also runs on a job that gathers a list. |

The other changes are to tests without faults.

| test | commit | why it changed | verdict |
| --- | --- | --- | --- |
| `auto` spends a fiftieth of the run on commits | 54d8feb, ffdc7f8 | Issue 12 forbids its gaps of 200 s. | It is as strict. The factors are the same, and the slack is 3.1 iterations, as before. A new test holds the old costs to a commit each minute. |
| `auto` commits after every costly window | 2c59a21 | The cost of a window fell from 10 s to 2 s, and no reason was given. | It had grown lax. At 10 s it failed, because its window was so small that the state between windows was costly too. It has 10 s again, with a window ten times as large. |
| Each chunk is inflated once | ceeb854 | It gained a failure timeout of 60 s for busy hosts. | Its counts are unchanged, but it no longer shows that they hold at the default timeout. |
| A machine takes only its rows of a chunk | 752f61a | Input may now be mapped, and its decomposition no longer divides rows. | The limit was the same, but the workload was easier. Both decompositions now run. |
| The opens and stats of each file | 4ccb89d | Reads of a machine's own copy are now checked each time. | It is stricter on one host, and no longer bounds `fstat` on several, as the new design requires. |
| The first fault among many files, and a file that changes | d4f2139, 4ccb89d | All headers are read before grids are compared, and the check of files moved into the library. | They are as strict, except that a bad header is now named before an earlier grid that does not match. |
| Refusals of model grids, unset arrays, one thread in a worker, the catalog's pages, the census's fetcher, and the map | cbb926c, b02e718, a262ea8, 2b27179, d4f2139 | The behavior or the class that each tested was replaced on purpose. | They are obsolete, and the new behavior has tests of its own. The map's margins are a few pixels wider. |

**What was run.** Each restored test and each new case ran once, and passed. With the narrower exemptions, the simulator passed
all 67,000 seeds of its six campaigns. The restorations have not yet been checked by anyone but their author.

**One fault test failed, and its steps are unchanged.** In `test_gather.py`, the census on five machines with the death of m0 left
one survivor that could give the catalog, where the test demands two. We reproduced it by making m1 the coordinator. The output's
replicas are then m3 and m0, and m0 has the only disk that the test does not stall. So m0 syncs the catalog and dies, m3 syncs it
a moment later, and the job ends with those two as its holders before the death can be noticed. The catalog was right and both
replicas had been synced, so we think that the test is wrong for the census. The proposed replacement waits for the eviction of
such a victim before it frees the other disks.

**A second reviewer checked that proposal: the old test is wrong for the census, but the proposal is not as strict.** The reviewer
made m1 the coordinator, and ran the old steps three times on each load. Each census ended on m3 and m0 with no recovery, and each
of the two then wrote the right catalog alone, m0 once it had power again. That is what is promised, so it is wrong to demand two
holders among the survivors. But the gathered list left two survivors with the result each time, so nothing shows that its case is
wrong, and the proposal changes its timing too. With either load, no case would be left in which the other disks come back while
the only machine that could sync is dead and not yet evicted. A replacement must leave the list's steps alone, and keep that order
of events for the census.

A third reviewer checked the replacement that went in. Only the census waits for the eviction, and it still demands two survivors that can
each give the catalog. A new case keeps the old steps and timing, and demands two holders once the dead machine is back. So no order of events was lost.

**What is still open.**

- The checker of outcomes still allows a sound job to fail on a bad machine if the run also had a partition, a pause or a fault of
  a disk or of the ledger, even one that ended long before.
- The checker of pauses does not ask whether another machine had room for blocks that could not be spilled.
- The output has a third replica only from 16 machines on, and no test in `tests/cluster` kills one of three.

**Later changes, up to 1f3eea4.** The first reviewer read these too, but did not run them.

| test | commit | why it changed | verdict |
| --- | --- | --- | --- |
| The census's death among five machines | 26d873e | A dead machine that had synced the catalog may rightly be one of its holders. | The old case was wrong. The two cases that replace it are together as strict, and stricter than the first proposal. |
| The audit's job, lanes and checker | de2a19f | They gained windows, tables and censuses of files. | They are stricter. The old lanes keep their workload, draws and limits, and an output must now be right when it first appears. |
| `test_node.py`, `test_operator.py` and `test_outputs.py` | 17ba10f, 7383dd1 | They gained regression tests. | No existing test in them changed. |

Another reviewer read the six commits that made tests strict again (1e5776e to 9af3697). Each only adds cases or assertions, or narrows
an exemption, and all passed in `make test`.

## The reshaping and the analysis library, from 70262b2 (2027-01-05)

A reviewer who wrote none of these changes read every modification of a test since 70262b2, commit by commit, up to 5f2da53. For the
commits that only rename, a script compared each file's tokens with the names and the wording of strings blanked out. No limit, seed or
assertion differed, except for one added assertion. The events and fault kinds whose absence the simulator's stories assert all still exist.

**Five tests had grown weaker, and one was lost. All six are strict again, and pass.**

| test | commit | was the old test wrong? | what was weaker, and what was done |
| --- | --- | --- | --- |
| The simulated operator's wait before it judges a pause | 55791d1 | Yes. A worker that deadlocks while it cannot spill keeps the job paused until its node notices, after 30 s. Without any allowance, 4 of 6,000 seeds with a deadlock and spilling fail, one of them at the default timeouts. | The operator waited 30 s longer after any deadlock, on any machine and however long ago. Now the pause must name the deadlocked worker's machine, and the 30 s count from the deadlock. All 6,000 seeds pass. |
| A starved machine sheds its blocks | 0d15926 | Yes. Its machine only slept for longer, as hot blocks do, so it demanded a false eviction. The new one really starves the machine, and also checks who was evicted. | The old workload moved to a test that stopped at round 15 and checked no answer. That test now runs to the end, and checks the answer and that nobody was evicted. |
| A death changes no label | 40e3e09 | It was not edited, but the census's windows became shorter. | Its one death in the second window, at round 17, now came two rounds before the job's end. It now kills at rounds 14 to 17. |
| A cache that is too small only costs time | 6ed2c0e | Yes, for one of its three shapes of chunk, which is now spilled and not inflated again. | Spilling was accepted for all three. The other two must be inflated again, as before. |
| Interleaving gives every worker about as many blocks | 676229c | No. The old bound still holds. | A new upper bound replaced it, so a worker could have been left with far too few. Both are checked. |
| Overlaps of runs at offsets above 2^31 | 40e3e09 | No. It was deleted when its code moved into the library. | It is back, as a test of labelling. |

The other changes are as strict as what they replaced.

| test | commit | why it changed | verdict |
| --- | --- | --- | --- |
| The limits of the checkers of liveness, recoveries and replicas | 55791d1 | New seeds draw their timeouts. | They are unchanged at the default timeouts, which every older campaign and story of a seed uses. |
| Every fiftieth seed gains a deadlock | 5eee285 | It is a new kind of fault. | Those seeds keep their other faults. No seed that a story names is among them. |
| A death in each round of the census | 6285669 | The plan has 12 rounds where it had 14, and a window 11 where it had 13. | It still kills in every round, and shows that there is no further one. Round 23 is the place that round 27 was. |
| The unit test of stragglers | c35cdc7 | The decision moved to `StragglerDetector`, and uses another measure. | The new table has twelve cases for the old eight, including hot blocks, and gives exact times. |
| The simulator's merges are declared pure | d9b666f | Only pure merges may use swap rounds. | The tree is still well covered. Of 3,000 seeds, 254 begin an epoch after swap rounds were chosen. A new planted bug and a new story cover those. |
| The cost model's choice for 4,096 workers | 3e53eb5 | The model charged too little for a leader's messages. | The test forbids large groups, and now expects groups of 16 where it expected 64. |
| The planted bugs | 239ffc1, bec8a11, 300e0aa, 06fafb4 | The code that they edit had changed. | They are the same bugs, for the same checkers. Three switch off a new assertion, so that the checker must still catch them. |
| A death among 1,000 simulated machines | e9cc3d1 | A job of that size now has a failure timeout of 5 s. | The test should run what a real job runs. Its own limits are the same, though the checkers' grow with the timeout. Both stories also pass with the former 1.5 s, so the change hides no failure. |
| A resume gives no job the result of another | b5b1502 | A second job under `--dir` now runs in a directory of its own. | It demands the right answers there, and keeps both refusals for a script that names one directory twice. It was read, and not run. |
| Reading ahead in the cache, the census's layout, the report's probe, an installed library's dependencies, and the wording of errors | 5d2b525, 7049fec, a619995, 711da70, f66b478, 580e223 | The behavior that each tests was changed on purpose. | Each is as exact about the new behavior. |

**What is still open.** With a drawn timeout, the checker of liveness is generous: it allows 27 minutes at a timeout of 40 s. And no
checker's limit shrinks with a timeout that is shorter than the default.

**Later changes, up to 6357684.** The same reviewer read these, but did not run them. None is weaker. One limit became tighter (2ec366e), two tests
now share an identical set-up (e3a64a2), one follows the guide's new file names (695db07), and one keeps its settings alive (b849feb). The rest only add tests.

## The last changes, up to 143c5e4 (2027-01-05)

Another reviewer, who wrote none of them, checked the six restorations above and every change to a test after 6357684.

| test | commit | was the old test wrong? | is the new one as strict? |
| --- | --- | --- | --- |
| The six restorations | 4d3bffe | They were too lax. | Yes. Five only add cases or assertions, and the operator never waits longer than it did. But the test of a death during labelling would still have passed if its death had come after the job's end. It now demands a recovery. |
| An output that does not fit is written by a resume | be08b32 | Yes. With no sends allowed, one machine of two workers still finished within 5 s, so the limit on file size raced with the job. Two machines stayed in round 0. | No. It lost the job with one machine, whose resume depends on the only replica. That case is back beside the new one, and is held at its first write to the ledger. Both assert that nothing was written before the limit was set. |

No other existing test changed. No other test starts a single machine and relies on the shim to hold its workers: the rest start three or more.
In the cases that were read, a test that leaves one machine of three waits for a pause, in which that machine cannot go on.

**What was run.** On a busy host, the output's four cases and the 16 deaths during labelling passed 12 times each, and the restored tests
of moves and of the cache passed 10 times each. The two restored unit tests and 3,000 seeds of the simulator passed. The two changes
in the table have been checked only by their author.

**The reviewer also read three late fixes** (07ea831, b849feb and 143c5e4), and found nothing that loses data or gives a wrong answer. Two small gaps
were found by reading, and are still open.

- A new coordinator inherits the output's replicas only while it has no write to the ledger under way. A replica that it first hears during
  such a write is told that it has no rank, and forgets its own. The output may then be fetched again, which costs time.
- The replay log leaves a buffer's header of 16 bytes out when it rounds a body's size up. So a body that exactly fills a size class is counted
  up to a ninth too low. Among bodies of a power of two, that affects only those of 2 to 16 KiB.

## The round of fewer mechanisms, from 8436f47 (2027-01-05)

A reviewer who wrote none of the changes read the whole difference under `tests/` from 8436f47 to a58bb66f, and compared the names
of all tests at both commits. The reviewer also read the commits that changed a test which was itself new in this round.
**Four tests had been lost by accident, and seven checks had grown lax.** All are restored, and the system passes them.

| test | was the old test wrong? | what had grown lax, and what was done |
| --- | --- | --- |
| `StagingArea.*`, the four tests of the memory in which a worker hands states to its node | No. The class is still in use. | The tests of an output's staging area were given the same file name, and replaced them. Nobody had noticed. They are back unchanged, in `staged_states_test.cpp`. |
| Every fiftieth seed of the simulator has a machine that blocks datagrams. | No. | The checkers took that for a fault like any other. So in those seeds they excused any eviction and any rollback, which is just what blocked datagrams must not cause. They are no longer told of it, and the operator no longer repairs it. |
| `Scale.On256Machines` and `On1000Machines` | They stated the old design, in which a record went to 16 children and no node but the coordinator carried heartbeats. | Both allowed for 32 children, though among 256 machines there are 16. They now allow for the real number, so a relay among 256 has the bound on bytes that every node had. See below for what remains looser. |
| `Relays.TheDeathOfARelayOrOfTheCoordinatorEvictsNobodyElse` | Its bound of 1 s was wrong for its first job, a chain of exchanges, because observers that have work wait for the failure timeout. | It was given another job after it had failed, and the first job was then not tested at all. That job is back as a second story, with the same deaths and counts. One death must be replayed within the failure timeout (it takes 1.09 to 1.16 s), and two within the same 2 s as before (1.89 s). |
| `TheSpareMakesUpForAHolderThatDiesAsItFetches` has 16 machines, and not 6. | It stated the old design, which had a spare from 5 machines on. | Nothing tested that death without a spare. A second story keeps the 6 machines, and allows one replay and no rollback. |
| `test_gather.py` waits until a death is noticed, also for a gathered list. | It stated the old design. A list now takes the catalog's path, so a dead machine may rightly count as a holder. | The test that makes up for that wait, by bringing the dead machine back and asking it for the result, ran only the census. It now runs the list too. |
| `test_an_output_that_does_not_fit_is_written_by_a_resume` | It stated the old design. Staged pieces must now stay for the resume. | It forbade only attempts after the failure. It now forbids everything but the pieces. |
| `test_keys_come_from_the_machines_role_and_are_renewed` | No. | To shorten a line, the fake service had stopped checking the name of the token's field. It checks it again. |

**What remains looser, by design.** Among 1,000 machines a relay passes each record to 32 others, so its bound on bytes is 24.3 MB
where every node's was 12.2 MB. It sends and receives 19.1 MB, and an ordinary node 0.7 MB. A relay may also have four times the
messages that it has in a job a sixteenth as large, and not twice; it has 2.9 times. The coordinator's 33.9 MB would fail the old bound
of 32 times the small job's bytes, which is now 25.3 MB. In return its bound on messages is a quarter of what it was, an ordinary
node may have 8 records and not 64, and `Relays.TheCoordinatorsLoadHardlyGrowsWithTheJob` holds a relay to 5% of a core.

The other changes are as strict as what they replaced.

| test | why it changed | verdict |
| --- | --- | --- |
| The checkers of liveness, recoveries, pauses and outcomes | They did not change. | Their limits are the same at the default timeouts. For 1,000 machines they are tighter, since such a job no longer has a failure timeout of 5 s. |
| The checkers of merges and replicas | The result is now a part of the output's log. | They demand the same blobs on the same number of machines. Only a piece's row is compared with the model, but the rest is its name, which a new checker follows. |
| The stories of seeds 524514, 247875, 135200 and 618537 | Those seeds no longer reach their situations. | Each is now a scenario with the same expectation. For three, a planted bug undoes the fix and the story catches it. The fourth asserts that the write lands over 4 s late, where it asserted 1 s. |
| A tenth of the seeds lose some or all datagrams. | Probes are new. | It is harder, exempts nothing, and changes no other draw. |
| A paused worker in the simulator | A timer of the simulator's gave it up. | It is stricter. The real `WorkerWatch` must notice it, and the campaign must reach that. |
| The simulated disk replaces a damaged blob that is written again. | The real store now does. | No checker changed, and a unit test holds the real store to it. |
| `FailureTimeout.DecidesWhenASilentMachineOrCoordinatorIsGivenUp` | It stated the old design, in which idle survivors also sat out the timeout. | It has the same bounds and seeds with datagrams blocked, and `Detection.*` bound both sides of the other cases. |
| `Detection.Among1000SmallMachines` joins through peers, and `AJobOf1000SmallMachinesEvictsNobody` starts all machines at once. | Joins are no longer spread over time. | The first times a death and not a start, and its bound for the coordinator went from 4 s to 2 s. The second is harder, and has no peers. |
| The failure detector's table and its rig | Missing heartbeats alone no longer make a machine silent. | The old rows keep their times. A new row covers a machine that nobody suspects. |
| `WorkerWatchdog`, `CallbackTimer`, and the tests of avoidance, quarantine and stragglers | Their classes were merged. | Every case is still there, with the same times. Those that named a constant now give its old value. |
| `HealthMonitor.CountsALossAgainstItsMachineUnlessMostWereLost` | It stated the old design, in which a silence was a loss. | It expects the same counts. New tests say that three silences are excused and the fourth is not, and that a machine which keeps falling silent costs four rollbacks at most. |
| The result collector and the output driver | The result goes through the log. | The rows are the same, and the one assertion that was deleted is a test of its own. |
| `Lease.EachTakeoverDoublesTheWaitForASilentHolder` | Its rule made a resumed job wait for the claims of dead launchers. | Three tests with exact waits replace it. |
| Two planted bugs follow code that moved, and two are written anew for the log. | The code had changed. | The same checkers catch them. |
| Partitions and slow first packets also lose UDP. | They stand for a cut of the whole network. | The tests of a lone machine and of two halves also run with only TCP cut, which is the harder case for probes. But the reviewer missed two faults in this change: see below. |
| `test_peers.py` allows the registers whose names begin with `publish`. | The result's holders now use them. | It forbids all others, and now checks that the trace saw the input. |
| Names of temporaries in `test_output.py` and `test_xarray.py` | The staging area has a new layout. | The counts and limits are the same. |
| Censuses of files with repeated dates, and `soak/model_grids.py` | Such files are now refused. | Seeds, draws and comparisons are the same. The soak no longer has a height in both of NEMO's files, a case that is now a refusal. |
| Too little depth, mixed units, unmasked land, `_Unsigned`, and `drop_encoding` | They stated the old design. | Three warnings became refusals, one refusal became the right value, and catalogs are compared to the bit. |
| `test_remote.py` gives its sources a header that our reader does not know. | They would no longer have gone through fsspec. | They test what they did. Our own reader has its tests of an object that changes. |
| `Objects.AStalledRangeIsResumedWhereItStopped`, and the census of a bucket through faults and a death | Yes. Each failed its own guard, because it met no stall or no recovery. | They now meet the fault, with the same seeds and bounds. |
| `test_in_a_shared_folder_the_bytes_pass_through_no_replica` has 660,000 cells, and not 600,000. | Its name promises more than the design, which sends pieces under 16 KiB through the replicas. | With 600,000 cells the replicas of `table.nc` hold 182 kB of 4.8 MB, against a bound of 100 kB. The bound is the same, but it holds only for sizes that leave no small pieces. No fault is involved. |

**What was run.** The restored and tightened tests were each run and passed, as did the 2,120 seeds with blocked datagrams
among the first 36,000 and the first 10,000 of each other campaign. The rest was read and not run. For the planted bugs we rely on
the project's own run of them.

### Later changes, up to cabdc904

The same reviewer read these. No test was lost, and none of the changes is weaker.

| test | why it changed | verdict |
| --- | --- | --- |
| `Capacity.IsAMachinesSpeedLessTheLoadOfItsRoles` | It stated partial shares for light roles, which were measured to cost time. | It is as exact about the new rule, and gains two cases. |
| The output driver's table, the tests of fingerprints, and the set-up of the S3 server and of `start_nodes` | They gained cases, or can be started twice. | No assertion changed. |

**The first reading missed two faults**, which the audit of the promises then found. Both came with UDP. The reviewer mended them,
so these two changes have not been checked by this review.

| test | what was wrong | what was done |
| --- | --- | --- |
| The fault `reset_connections` of the cluster's soaks | Its one firewall rule now named UDP too, and nft refuses to reset a datagram. So the fault always threw, and no test of `make test` used it. | One rule resets TCP as before, and another drops UDP. `test_two_followers_lose_each_other` now also runs with resets, and passes. |
| The partitions of `tests/audit/self_faults.py` | They had not been changed, so they let the probes through and no longer cut the whole network. | They drop UDP on the same ports. nft accepts such a rule, but the reviewer did not run the series. |

## What was still looser at c3405da (2027-01-05)

A reviewer who changed none of them read the history of the eight tests that were still looser than they had been, and ran the old form where
one could be run. **Three are restored. One is as strict, three stay looser in cost only, and one asserts a bug.**

| test | commit | verdict |
| --- | --- | --- |
| `test_separate_nodes_survive_their_coordinator_and_refuse_another_job` | a120270 | **Restored** to `--commit 5`. With 50, a tenth as many commits met the unreliable store, and no reason was given. Three runs at once on two busy cores passed, in 58 to 62 s. |
| `false_alarms.py`, the calm case | 415ac1a | **Restored** to 4,000 rounds. With 1,500 a false alarm had less time to show. Two runs on a busy host evicted nobody, in 20 s each. |
| `Detection.Among1000SmallMachines` | 0848fb7 | **Restored** to a start 3.5 s before the death, and not 4 s. It passes: the replays begin after 316 and 471 ms. Its peers stay, since without them the job has [not begun](../joining-through-peers.md) when the fault strikes. With no peers and 18 s to start, one run met the same bounds, though m0's death then caused no takeover. |
| `test_gather.py` waits for the eviction, also for a list | 352e826 | As strict, taken with `test_a_dead_machine_counts_as_a_holder_only_if_it_has_the_result`. Only one case of the list waits, that of m0 among five. The other test has that same death with no wait, and demands two machines that give the result, of which the dead one may be one. That is what is promised. |
| `Relays.TheDeathOfARelay...` and `NorDoesItWhileTheSurvivorsAreBusy` | 0c9642e, c6fe08d | Looser in time only. The first job has the same deaths, and the same demands on who is evicted. One death may take 1.5 s and not 1 s, and takes 1.09 to 1.16 s. The old bound was wrong: busy survivors are meant to wait for the failure timeout. The second job keeps the 1 s. |
| `TheSpareMakesUpForAHolderThatDiesAsItFetches` | 352e826 | Looser in time only. The old form fails: among 6 machines, the death of m4 costs a replay in 10 seeds of 10. The spare below 16 machines was [given up on purpose](../one-way-out.md), and no promise names it. The second story has the same deaths and seeds under all checkers, and allows one replay and no rollback. |
| `Scale.On256Machines` and `On1000Machines` | 0c9642e, c6fe08d | Looser in traffic only, and the old bounds fail. Among 1,000 a relay has 19.2 MB against the old 12.2, and 4,161 messages against 2,822; the coordinator has 34.5 MB against 25.6. Among 256 only the relay's messages fail, 4,146 against 4,116. The fault, the checkers and the bounds on workers are the same. Meeting the old bounds would take another design of the relays. |
| `test_in_a_shared_folder_the_bytes_pass_through_no_replica` | 0a33589 | Not restored, and not confirmed. Its size was chosen so that its bound holds, and it has no fault. Worse, it demands that committed output has no copy in a store, and that a deleted file cannot be written again. Those break [promises 77 and 79](../../docs/promise-list.md#output), so the test must go with their fix. |

## The last fixes (2027-01-06)

A reviewer who wrote none of these read them. **The audit's checker accepts more than it did, and rightly. The others are as strict.**

| test | commit | verdict |
| --- | --- | --- |
| `test_a_job_that_has_lost_both_replicas_pauses_until_one_returns` stops both replicas with one list of processes | 0ffd1fd9 | As strict. The fault is the same, and so are the blocks and holders that must be named. Only the gap between the two stops is shorter, in which a repair made the pause needless. |
| `tests/audit/check.py` accepts "ended without this machine" | aff81bb8 | Looser, where the old rule was wrong: a machine with no trace of the run [must not exit with 0](../bugs/a-job-that-is-run-again-exits-0-with-no-output.md). It needs status 2, that message, and a machine that no status named or whose disk was lost near the end. A new mutation shows that a member with its disk is still a breach. But a member that no status happened to show is excused too, and so is one whose disk was only old or hidden. The first is left to `test_a_member_that_died_before_it_had_copied_the_record_is_no_stranger`. |
| It also accepts a pause that names no blocks | aff81bb8 | Looser, as the new wait demands: only for input that is not re-readable, before there are members, and with that reason. A new mutation rejects it for other input. It does not ask whether a second store was there, but a job that never begins still fails the check. |
| `test_publishing.py` looks for `displaced-*.kept` | a8ca4f1d | As strict. Each pattern names the new ending, and the same contents are compared. `*.nc*` matches the output and the kept version, as `*.nc` did. One test is new. |
| The frames' fuzzer skips a word of padding | 3663e231 | As strict, or more. Its model now does what the format says, so the frames after padding must arrive too, however the stream is cut. No seed has padding, so the fuzzer must find that word itself. |
| The order of the stages of `make test` | 4952682f | As strict. The same stages run with the same commands, and one that never ran still fails the whole. The timed tests no longer have compilers beside them, a load that no test asked for. Below 16 cores they never had. |
| Three tests of a missing piece have input that is not re-readable | ad8cf2f3 | As strict. They demand the same failure where it is still promised, and three other tests demand the right output where the job now runs again. |
| The simulator's `pauses.cpp` allows the wait for a second store | eb70748c | Looser only for that wait. It still needs a fault. A job that stays in it is excused by almost any fault of the network, though, which is how [a needless wait](../bugs/waiting-coordinator-keeps-out-two-that-could-begin.md) could pass. Since mended: it is excused only if no two machines with working stores reach each other and the ledger. It also demanded a fault where the second machine only started over 10 s late, and so failed seeds 14096 and 26956, among others. That wait is promised, and is now allowed until two nodes have been up for a second. |

## With the sweeper, and with lost pieces (2027-01-06)

A reviewer who wrote none of these changes read them. The audit and the soak were not run. **Two functions of the harness had become looser, and the reviewer mended them.** A second reader's verdicts on those two mends follow the table.

| test | commit | verdict |
| --- | --- | --- |
| `children()` in `tests/cluster/harness.py` leaves out the sweeper and the samples' process | ca79a72b, a1a6d896 | As strict where it picks nodes and workers, and the check for processes that are left over does not use it. But `Slurm.kill_node` did, so those two outlived the node that it killed. **Mended:** it kills all descendants again. |
| `children()` in `bench/harness.py` | the same | Right for picking and pausing machines. `watch_memory` now misses the sweeper's share of the launcher's pages, so its figures are a little low. |
| `Footprint`, which was not changed | ca79a72b | **Had become looser:** it took the sweeper for a machine, and so hid [a bug](../bugs/sweepers-memory-is-not-counted.md). **Mended.** |
| `test_a_resume_goes_on_from_the_staged_pieces_and_publishes_none_that_is_missing`, `test_an_earlier_output_does_not_stand_in_for_a_missing_piece` and `test_a_resume_checks_the_pieces_and_removes_what_was_abandoned` use one-off input | ad8cf2f3 | As strict. The faults and assertions are the same, and a failure is now right only for such input. Three tests demand a right output from re-readable input. None of those has an earlier output in place, or a damaged piece in a bucket. |
| `tests/audit/trials.py` meters the census by time | 1d7514de | No fault, limit or check changed, but the pace did. Where a status takes under 0.15 s it is the same. Elsewhere the census gets no more sends in a second than at 0.15 s, so a fault that waits for the clock meets as much of the job. The harness held the job back, so the old form was wrong. Accepted. |
| `tests/soak/promises` syncs an old disk | 2641e33c | As strict. The harness's own unsynced writes are no state that Blockwork could leave. |
| It gives a corrupted disk the whole command | 2641e33c | Accepted, but a little narrower. `resume` cannot know the command without `job.json`, and the machine must still join. But the flag is never cleared, so that machine is given neither `resume` nor `--from-start` for the rest of the trial. |

**`Slurm.kill_node` (eb959c0d) is as strict as before the sweeper.** It kills every descendant of the step daemon, now from one list of processes.

**`Footprint` (eb959c0d) is stricter, and rightly.** But it had an older fault, which the new test of a large script brought out. It read one process after another, so after a fork it added up shares of the same pages that came to more than the whole.
On two busy cores 5 of 50 runs were above the limit of 560 MB, one at 780 MB. The second reader made it drop a sample during which a process came or went, and the same runs then measured 477 to 485 MB.
No limit was changed, and without the sweeper's fix the test still fails. That change is reviewed in the last section.

## The wait for a second store, and the raced resumes (2027-01-06)

A reviewer who wrote none of these changes read them. **The old check was wrong, and the system is right. The new check had three gaps, which the reviewer closed.** That mend is reviewed in the next section.

| test | commit | verdict |
| --- | --- | --- |
| `pauses.cpp` allows a pause with no fault while the second machine is late | 148e4e92 | Rightly looser. In seeds 14096 and 26956 the input is not re-readable, and the second of two machines boots after 13.5 and 11.2 s. The job begins 12 ms and under 1 ms later, and commits round 0 on both. Promise 29 demands that wait, and promise 7 is about a job that has begun. The other seven seeds were not traced. |
| It allows the wait for a second store, and asks whether two machines could begin | eb70748c, b4d09c9a | Right, but it did not demand the wait, nor forbid it once the job has begun, and a second was too long: with no fault, the status lagged by 167 ms at most in 2,500 late starts. **Mended:** it does both, and allows 500 ms. After a fault, a needless wait still passes unless it lasts 18 s, like any other pause. The unmutated system waited up to 10.4 s after its faults were over. |
| `test_so_it_does_if_they_are_resumed_together_or_that_one_is_late` | 5620a851 | Read, not run. It restores the simultaneous resume that 23c88f64 took out of the older test, and demands that a report stops both machines. **It does not guard 23c88f64's fix.** The code before it also stops with status 2, once the reporting machine is not a live member, and the gate keeps any block from reading the new file until then. It could fail there only by a race, if the last resume reads the report before it is withdrawn. Neither test asserts that no block runs after a report, which is what `check_before_start` is for. The gate also leaves out a report that comes after the new file was read, which is [open](../bugs/resume-mixes-what-a-callback-looks-up.md). |

Each mutation was made in `membership_policy.cpp`, and run against the two stories `Joining.AJob*`. None is in `planted/`.

| mutation | before the mend | after |
| --- | --- | --- |
| once it waits, it waits for ever | caught | caught |
| it wants three stores | caught | caught |
| it goes on waiting for 2 s after the second machine has come | caught | caught |
| the same for 0.7 s | **missed** | caught |
| it never waits, against promise 29 | **missed** | caught |
| it also waits after it has begun, against promise 7 | caught only if two machines could go on, or no fault had struck | caught for the wait itself |
| it waits with re-readable input | missed by the stories | caught by drawn seeds, through a check that was there before |

With the mend, the 76,000 seeds of the protocol's campaigns pass.

## The reviewers' own mends, and the test of a launcher's copy (2027-01-06)

A reviewer who wrote neither mend read them. **Both were needed, and both are accepted.**

| test | commit | verdict |
| --- | --- | --- |
| `Footprint` drops a sample during which a process came or went | b755112a | The old one was wrong. Both forms watched the same ten runs of the large script on two cores: the old gave 476 to 773 MB, and the new 476 to 483 MB. For a program that holds 300 MB and forks 60 times, they gave 400 to 555 MB, and 295 to 303 MB. No limit changed, and a run with no sample is an error. It is as strict but for a peak that lasts only as long as a dropped sample: 200 MB more in a child that held it for 50 ms was seen whole twice, and 32 MB short once. |
| `pauses.cpp` demands the wait before a job begins, and forbids it after | 092f8bc5 | Stricter. It adds two checks, halves an exemption, and removes nothing. Its exemption for `may_begin_alone` is the system's own setting, so a mistake in that function would not be caught here. The stories `Joining.*`, 1,000 seeds, and seeds 14096 and 26956 pass. The mutations were not repeated. |

**`test_a_launchers_copy_of_the_record_does_not_wait_for_its_next_poll` (8054df17) was wrong, and that reviewer replaced it.** It wanted two copies within 0.4 s, which a slow disk never gives, and it once passed without its fix.
Now `stopped_clock.cpp` stops the launcher's time, so that its next poll never comes, and the test wants three copies all the same. Its only limit is the harness's, for a hang.
It fails with that commit's change to `watch.cpp` and `machines.cpp` undone, and with the latter's alone. It passed ten times of ten on one core, and in 3 s and 12 s with 100 ms and 500 ms added to each sync.

**A second reviewer, who wrote neither form, accepts it (8f7cb3e4).** The old test measured the disk. The new one is stricter: with the clock stopped no poll can make a copy, and it fails if the clock never stops.
It passed five times of five on one core. With the change to `machines.cpp` undone, it gave up waiting for another copy (the harness's limit was cut to 15 s for that run alone).
Like the old one, it watches only `epoch-record`, and not what the copy holds. The tests of a restored ledger cover that.

## The test of a kill while a failed start is cleared away (2027-01-06)

0aaf89ba changed the trigger of `test_so_it_is_if_the_start_that_was_removing_it_is_killed_too`. A reviewer who wrote neither form checked it. **The change was needed, and the test does not fail by chance, but it is not quite as strict.**

- The fixed code removes plain files by `unlink`, so a kill at `unlinkat` alone would not strike. With more than two entries left there is always a second call to strike at. In 26 runs of the test's steps with the fix, on ext4 and tmpfs, every kill struck and the last start ran.
- Without the fix the test fails here, as did its steps in 24 runs of 24, in which the mark was listed second, third or fourth of seven.
- But it now stops killing when two entries are left. If the mark is listed next to last, it is therefore never removed, and the test passes without the fix. With that order forced, the new steps passed twice on a build without the fix, and the old ones failed twice.
  On ext4 the order depends on the file system's hash seed, so on some disks the test would miss the bug's return.

The test now adds files until two are listed after the mark, as the reviewer asked. It does not assert that, since with a rare hash seed a thousand would not do.

## A launcher of the series that outlived its machine (2027-01-06)

`tests/audit/series.py` left each launcher to `setpriv --pdeathsig KILL`, so that it would die with its lane. The kernel sends no such signal if the parent is dead before it is asked for.
A lane that `local_series.py` killed in that moment left a launcher running on a machine that was meant to be dead, and the system rightly refused the next one there. That is finding G of [the third check](promises-third-check.md).

**The test was wrong.** With `setpriv` held back until the lane was dead, a stand-in for the launcher ran: `test_series.py::test_a_lane_that_is_killed_as_it_starts_a_launcher_leaves_none` failed on the old `series.py`.
A shell now follows `setpriv`, and kills itself unless the lane is still its parent. Otherwise it becomes the launcher, with the same process id. No limit, timing, workload, seed or check has changed.

## The test of a machine that starts on a full disk (2027-01-06)

While it was expected to fail, `test_a_machine_whose_disk_is_full_as_it_starts_ends_well` waited for the machine to join the job, even if it could not make its lock. No promise asks for that, and the bug's page had called it unsafe.
For the lock, the test now waits until the machine says that it stands by. It still requires that the machine has not exited, and that it ends with status 0 and names the one that has the answer. The case of the store is as it was.
A new test requires the machine to join once there is room.

## A second reading of the tests of full disks, second stores and the series (2027-01-06)

A reviewer who wrote none of these changes read them, and ran each with and without its fix. **All are accepted.**

| test | commit | verdict |
| --- | --- | --- |
| `series.py` starts each launcher through a shell that checks its parent | 8095a915 | The old harness was wrong, and the new one is as strict: no check, limit, workload or seed has changed. `test_a_lane_that_is_killed_as_it_starts_a_launcher_leaves_none` fails on the old `series.py`, and its control passes on both. |
| `test_a_machine_whose_disk_is_full_as_it_starts_ends_well[lock]` | 879179d0 | The old one was wrong to want a machine to join without its lock. The new one asks less only in that. It fails on 5b6c6f27, since the machine exits with 2. It did not check that the machine names the one with the answer, as is said above; the reviewer added that. |
| `test_a_disk_that_is_full_from_the_start_is_no_second_store_for_the_input`, `test_nor_does_one_that_starts_the_job_again_alone` | 8e527591 | Stricter. Each keeps every assertion, and now also requires the job to go on once there is a second store. Both fail on 5b6c6f27, at their old assertions. |

**That reviewer changed one test.** `test_a_result_that_is_lost_with_its_only_holder_is_computed_again_from_the_commit[jobs-dir]` is expected to fail, and did so only when the harness gave up, after 120 s.
A launcher now says when it has begun to wait for a silent holder without end. The test fails on those words, after 21 s, and otherwise demands the same answer as before. The other expected failure of 5912a65a already waits for events.

**Another reviewer, who wrote neither, read both of that reviewer's changes, and accepts them.**

- `test_a_machine_whose_disk_is_full_as_it_starts_ends_well` (435d162d) is stricter. `outcome()` still requires status 0, and the machine must now also name another as the one that has the answer.
- The `[jobs-dir]` case (6aed52aa, 8318a931) is stricter. Its steps and its answer are the same, it also fails if the resume says that it waits, and it has lost its mark. It waits for no clock.

**`SilentMachine.GetsBlocksAgainAfterEachOfThreeMistakenEvictions` is left as it is.** With seeds 1 to 60, in place of its own three, seven runs (10, 29, 32, 35, 50, 51 and 52) see m2 get blocks twice, and not three times.
In each, its second wait is 5.4 to 5.9 s, and so spans the third pause, which comes 5 s after the second. It then does get blocks. In all 60 no invariant is violated, nobody is quarantined, and the job ends within 28 s.
No promise is broken: promise 37 says that such a machine rejoins, and not how soon it has blocks again.

## Three tests of scripts on separate machines (2027-01-06)

A reviewer who wrote neither form read these, and ran the new forms. **All three are as strict as before.**

- `test_a_job_of_an_earlier_version_is_refused_and_not_waited_for` (b97af0c5) now also removes the marks of launches from the store that it makes look old. That is right: marks (259f4a66) are younger than `position` (3b91f84f), and c3405da leaves none. The assertion is the same, and a store with marks has a test of its own.
- `test_the_command_that_nodes_print_resumes_all_their_jobs` (0cce6826) has the old steps as its first case, and a second that skips.
- `test_a_script_outlives_a_stall_while_it_writes_netcdf_itself` (6cb80411) has the old steps and assertion, without the mark. Its case with `--by-slurm` fails at that assertion, with two statuses of 1, and not in its setup.

## An output that is written again on separate machines (2027-01-06)

`test_on_separate_machines_an_output_that_is_written_again_is_the_same_input` required that a killed reader go on unasked after its input had been removed. **That was wrong**, since the same state follows [an edit that the reader has committed](../bugs/a-commit-of-an-edited-output-passes-for-one-of-the-new.md).
It now requires a refusal that asks for `--unchanged`, and then the same answer from the same commit. `test_it_takes_no_word_there_if_its_reader_has_finished` covers the resume that needs none.

A reviewer who wrote neither form checked the change (d2de76ca). **It is accepted.** An edited output and an untouched one leave the same files once they are removed, so the old demand could be met only with a wrong answer.
The new form keeps all seven cases, and "was held" still proves that the commit was used. It is weaker in one way: its last resume has `--unchanged`. But the refusal that it demands first comes only after the job's fingerprint has been
taken for the old one, and `test_which_there_too_does_not_cover_its_cells` shows that the word does not cover other cells.

## The test of what a failed attempt leaves, and that of a packed output (2027-01-06)

A reviewer who wrote neither form read `test_what_a_failed_attempt_has_left_is_collected_before_the_next` (09209cdd). **It is stricter.** Its first case has the old steps and assertion, and its second runs them through `_urls.patiently`.
Both fail if the garbage is not collected. Neither depends on the host's speed.

That reviewer changed `FieldOutput.RefusesThePackingOfAnInputForItsUnpackedValues`, which required that any scale be refused, [even a program's own](../bugs/a-scale-of-a-programs-own-is-refused.md).
As `FieldTest.AnOutputRefusesThePackingOfAnInputForItsUnpackedValues` it first opens inputs with that scale and offset, keeps all four assertions, and adds one.
A second reviewer, who wrote neither form, read it and ran the new one. **It is accepted.** The old one's input existed only in its name. The new one takes the scale from a real input's `info()`, as the bug did, and asks less only for a pair that no input has.

## Two expected failures about what a resume compares (2027-01-06)

20e6eb89 changed both. A reviewer who wrote neither form checked them. **Both are accepted.**

- `test_what_a_callback_finds_by_a_route_that_is_not_watched_counts` lost its case of `env={}`, which is fixed. That is now in `test_a_file_counts_however_it_is_opened`, which is stricter: the refusal must name the file, and the restored job must give the answer.
  The other case is as it was, and three are new. Without the mark, all four fail because the resume ends with status 0.
- `test_a_setting_that_a_package_passes_on_counts` only lost its mark. It and the moved case fail on 5b6c6f27. It would take any refusal, as it did before.

## A commit that was not certain

`test_a_holder_that_wakes_in_finish_does_not_pass_a_withdrawn_result_for_the_answer` held one block in round 3, and waited for the commit of round 2. That block's worker may have others that are still in round 1, so the commit
sometimes could not come, and the test failed before any fault. Its job now crawls until the second machine has been killed. The faults and the assertions are the same.

## Faults on the processes of a script's census (2027-01-06)

`Run.generation` in `tests/soak/promises/machines.py` counted from the script, but `bw.census` has a launcher of its own below that. So there `kill_worker` killed the node, and the checker
took that machine's status of 1 for a breach of promise 71. It now counts from the census's launcher, and `pause_launcher_alone` stops both launchers. No rule of the checker has changed,
and in such a census workers are now struck, which they never were. A second reviewer has checked this, below.

## The last changes, and older ones that had no verdict (2027-01-06)

A reviewer who wrote none of these read the changed and removed lines of each. No test was run without its fix.

| test or checker | commit | verdict |
| --- | --- | --- |
| `Run.generation` | 6e4f0b75 | As strict, and it now reaches a census's workers. No rule has changed. Such a script is no longer paused without its census's launcher. |
| `test_a_ledger_that_takes_no_writes_is_named` | d24f7220 | As strict. The limit and the machines are both doubled, and the same words are demanded. |
| `test_a_from_start_that_is_ignored_does_not_pass_over_a_change` | 2f34f92e | As strict. The old steps now rightly start again, so it removes the machine's copies of the record to have the option ignored. The assertions are the same. |
| `test_a_group_without_cells_counts_nan_and_one_without_values_zero` | 8f1baba1 | As strict. The old one demanded the bug's 0. It is still an exact comparison. |
| `test_nor_is_one_waited_for_in_silence_whose_holders_have_left_no_draft` | 4c2fc30b | Stricter. It wants the exact notice by the same deadline, and then a good end. The notice may now come before the second death. |
| `test_a_report_is_passed_over_although_each_machine_has_its_own_copy_of_a_large_file`, `test_what_the_script_caches_or_exports_about_one_launch_does_not_count` | 2f97ad46 | Stricter. The open cases are as they were, and one case of each must now pass. |
| `test_changed_input.py::test_an_array_that_callbacks_name_may_not_change` | c380c1b5 | Stricter. The writable array must now be refused if it changes, and only then. A writable map is the new expected failure. |
| `test_each_byte_is_fetched_about_once_and_in_few_requests` | 125e889e | **Looser by 8 requests** for Zarr, which is the [recorded cost](../bugs/default-fill-is-water-after-xarray.md) of that fix: 120 for 112. So its margin is the same, and so is its limit on bytes. Ten runs gave the same counts, 120 and 136. |
| `test_a_damaged_store_gives_the_census_one_line_and_no_catalog` | 125e889e | As strict. Its land is now masked, since the default fill is refused. The damage and the assertions are the same. |
| The other tests since 41f70384 that lost a mark, or whose steps moved into `restart_a_writer` | | Stricter. Their assertions are the same, and must now hold. |
| `test_a_holder_that_wakes_in_finish_does_not_pass_a_withdrawn_result_for_the_answer` | 41f70384 | As strict. The kill, the stall and the assertions are the same. |
| `test_so_it_is_if_the_start_that_was_removing_it_is_killed_too` | 503f90cb | Stricter. It closes the gap that is described above. |
| `Holder` in `publisher_test.cpp` | ad8cf2f3 | As strict. It sets two new fields, and throws only in the new stories. |
| `object_store.py` | fef2e106 | As strict. The client has moved to a base class, and only our own process counts as the server. |
| `test_staged_pieces.py` | 705d62cb, c478a33a | The first dropped the bound on the replicas' bytes, and the second restored it for a file server. A local job no longer stages pieces, so it must now give the right output where it used to fail. Missing pieces are left to `test_output.py`, whose two tests of a resume write CSV and Zarr, but not NetCDF. |
| `test_replacing.py` | a5c3175f | Stricter, but for two things. A store that has lost a chunk must now be removed before `--from-start`, which is a [recorded cost](../bugs/resume-keeps-a-damaged-store.md). And the case of an edited catalog in NetCDF had gone. **It is restored.** |
| `staging_area_test.cpp` | a5c3175f, 705d62cb | Stricter. A file that only has the header is now kept, and a skip has gone. The fixture pretends a file server, so that pieces are still staged. |
| `test_several_jobs.py` | 18c39568, b3e63058, 237ef286, eaef4fd7 | As strict or stricter. One more machine must fail, and a refusal has other words. The test of removed directories has two jobs with outputs, in place of four without. |
| `test_a_holder_that_wakes_after_its_result_was_given_up_goes_on_with_the_published_one` | a252b584 | Not quite. It has a second case, but no longer compared all that both machines had printed by the end. **That is restored.** |
| `test_fingerprint.py` | 37ff53df, 80fdb41c | Stricter, but for two values. A dict that is built from a set must agree between machines only if keys are just looked up in it, since its order now counts. NumPy's global seed has moved to a test within one process. |
| `test_slurm.py` | fbe133ee, 57ff2932, 72bfdf19 | As strict. The removed lines are imports, or have moved to `iterations_after_a_requeue`. |
| `checkers/liveness.cpp` | 9ffcd83b | Stricter. The old limit is the same, and a standstill has a shorter one. |
| `disk_health_test.cpp` | b2f012c7 | Stricter. It keeps its three cases, and adds a disk that cannot be read. |
| `publishing/world.cpp` | a5c3175f, 8f169bea | Stricter. A published file must have what `finish` added. The kills have only moved. |

**That reviewer changed four tests that had lately been expected to fail**, and so had not needed to be free of races. No assertion or limit has changed. A second reviewer has read these, below.

- `test_a_machine_knows_an_output_that_another_has_written_again_and_renamed` failed when each sync was delayed by 120 ms. It froze the waiting machine once its script had started, which could be before it waited for the output. It now sees, by inotify, that the machine has missed the output.
  A machine that comes only after the rename, while the holder stays between two jobs, exits with 1 and says that the output is gone. That is what the test had met.
- `test_a_report_is_passed_over_although_each_machine_has_its_own_copy_of_a_large_file` needs a commit, and now waits for one before the kill. It was not seen to fail.
- `test_opaque_tasks.py::test_nor_is_a_mean_used_that_tasks_computed_from_another_version` need their files to be a tick of the clock older than the first program. The margin was 19 ms, and they now wait for that tick. They were not seen to fail.

## A second reading of 3deb9b66 (2027-01-06)

The reviewer wrote none of these changes. No test in the table was run without its fix. Each ended as expected once with every sync delayed by 120 ms.

| test | verdict |
| --- | --- |
| `test_a_machine_knows_an_output_that_another_has_written_again_and_renamed` | As strict, and it now forces the order that its docstring names. The other order, which it met only by chance, is [an open bug](../bugs/a-late-machine-calls-a-renamed-output-gone.md) with its own test. |
| `test_a_report_is_passed_over_although_each_machine_has_its_own_copy_of_a_large_file` | As strict. It only waits for the commit that it needs. |
| The two tests that use `write_days_for_programs` | As strict. They wait on the very clock that the library reads. |
| `test_so_does_one_in_netcdf`, `test_a_holder_that_wakes_after_its_result_was_given_up_goes_on_with_the_published_one` | Stricter. Each only adds a check. |

That reviewer made two changes, which another has read, below.

- `test_from_start_acts_on_a_machine_that_has_missed_only_a_plain_resume` needed 200 commits, and timed out where a sync takes 120 ms. Its job now has 15 rounds, and waits at gates in rounds 5 and 11. Its assertions are the same, and it also demands that both late machines ignore the option.
  It passed 12 runs, six at once on two cores, half of them with such syncs. With the library of 41f70384 it fails, since the first machine ignores the option.
- The first steps of the test of a renamed output moved into `kill_after_a_rename`, whose script can now also be held by a file named `stay`.

## A second reading of a959f75b and 9a6d872b (2027-01-06)

The reviewer wrote none of these changes, and ran none of these tests without its fix.

| test | verdict |
| --- | --- |
| The tests of a requeue in `test_slurm.py`, and the promise check's scene | The test was wrong, and the new one is as strict. In the failed run's logs, the requeue and the new start both fall in 16:08:00. Blockwork had stopped with round 89 committed, and `slurmd` refused to launch the script again: "Job 1 already killed". `start_again` waits only while the job is pending and none of it runs. No assertion or limit has changed. The three tests with "requeue" in their names passed once; the scene was only read. |
| `test_from_start_acts_on_a_machine_that_has_missed_only_a_plain_resume` | As strict, with one more demand. Its job is shorter, but the gates force the same history: a commit by all, a later one without the first machine, and a job that is not done when the others come. It passed three runs. |
| `kill_after_a_rename` | As strict. The lines have only moved, and the older test makes no file named `stay`. Both of its tests ended as expected once. |

## An emptied machine in the random campaigns (2027-01-06)

`tests/soak/faults.sh` and `faults_output.sh` failed 7 of 134 jobs at 0c404513. In each, a machine came back with an empty disk after the job had ended, and exited with 2: "ended without this machine".
That is [documented](../../docs/cluster.md), and the two other checkers knew it, but `RandomTrial.check` was older than that rule. It now accepts status 2 with those words, and only from a launcher
that was started after its machine's disk had been emptied. Somebody must still give the right answer. No seed, limit or workload has changed.

**A second reader's verdict.** The test was wrong, and the new one is as strict, but for the documented exit. In all seven records a launcher gave those words within 0.2 s of an emptied machine's return,
and at least two others reported the job done. Status 2 still fails a trial from a machine that was never emptied, from a launcher older than the wipe, or with other words, and every answer is still checked.
It does not check that the job had ended before that launcher started, or that the machine did not rejoin in between. The reviewer read the records and the change, and ran nothing.

## The last change to the checker of liveness (2027-01-06)

b0987b27 excuses one takeover for each pair of nodes, in a partition and only while a shard is truly lost. A second reviewer accepts it: in seed 30550901 there are eight distinct takeovers, and then the job ends, so the checker was wrong.
By reading, one gap is left: the pairs are of instances, so a node that keeps restarting could keep that seed's run from ending. Names would be better.

## The census's refusals of lost maps, lost land and projections (2027-01-07)

That fix takes the `known_issue` mark off three tests in `test_census_datasets.py`, and changes nothing else in them. It adds two demands to `test_nor_are_faces_taken_for_the_cells_of_a_c_grid_whose_maps_were_renamed`. A second reader finds all four at least as strict.

## The stories of the hangs after a takeover, and of lost pieces (2027-01-07)

Five stories in `progress_test.cpp`, `regression_test.cpp` and `replica_manager_test.cpp` lost their `known_issue` marks. A second reader found their seeds and checks unchanged, so they are as strict.

## The tests of what a resume compares (2027-01-07)

| test | verdict |
| --- | --- |
| `test_nor_the_return_of_a_file_that_was_removed` | Stricter. It was an expected failure. It still demands the refusal, now with the file's name, and also that a resume goes on while the file is away or is back as it was. |
| `test_but_not_one_that_the_callback_sets_or_that_describes_the_launch` | As strict. A variable that nothing read became a scratch folder that the command names, and one of the Fortran runtime's names became another. `TZ` still stands for one that only a system's program reads. |
| `test_so_does_another_version_of_it_on_the_search_path` | Stricter. Only `LD_LIBRARY_PATH` changes now, and no longer `PATH` and `PYTHONPATH` with it. |

## Three tests of changed input (2027-01-07)

| test | a second reader's verdict |
| --- | --- |
| `test_changed_input.py::test_an_array_that_callbacks_name_may_not_change` | As strict. Only the case of the map has changed, which was an expected failure. Its `dd` now runs without the hooks, and so stands for a process outside the job; with them it is the job's own write, which is allowed. The other three openers are rewritten by the same commands as before, and the unchanged map is a new case. |
| `test_nor_is_such_an_array_taken_for_another` | Stricter. It accepted a refusal of `a%20b`. It now demands that array's own sum, 8, by four routes, beside an array `a b` whose sum is 4. |
| `test_changed_input.py::test_a_job_may_fill_scratch_and_read_it_through_a_death` | As strict. The former expected failure is its case `an array`, with the same job, and must now pass. |

## Late machines and lost starts (2027-01-07)

| test | verdict |
| --- | --- |
| `test_so_does_one_that_comes_only_after_the_rename` | The expected failure was wrong, since it had removed the file without which its second job never reports. The new one is as strict: it waits for the same event, gives `--unchanged` as the test before it does, and fails on the build from before the fix. |
| `test_from_start_works_on_a_jobs_dir_from_before_an_earlier_one` | As strict. Its lines have only moved into `lose_a_start`, and it fails on the build from before the fix. |
| `test_a_stalled_machine_of_a_dropped_start_replaces_nothing` | As strict. Its set-up has moved into `stall_one_of_two`, which also waits for the other machine's `job.json` before killing it, since the test resumes from that directory. No assertion has changed. |

## The test of what a job overwrote before a failure (2027-01-07)

`test_changed_input.py::test_what_a_job_wrote_before_a_failure_is_not_read_in_an_earlier_step` gained a case, and `commit=1000`, so that no commit comes before the kill. A refusal may now have either wording, but must name the chunk. A second reader found it as strict, since the sum that it demands is the same.

## The test of a machine that stands by (2027-01-07)

`test_it_ends_well_though_the_job_ends_as_soon_as_it_stands_by` now starts the full machine only once etcd answers. A second reader found it as strict for its bug: the machine is still stopped as soon as it stands by, the job still ends without it, and no assertion or limit has changed.
It no longer meets, by chance, a machine that gets no answer from the ledger until the job has ended. That one still exits with 2, as [the bug's page](../bugs/a-machine-that-stands-by-misses-a-job-that-ends-at-once.md) says, and this test does not show it.

## A result without its notes, and clipped jets (2027-01-07)

| test | a second reader's verdict |
| --- | --- |
| `test_the_user_can_vouch_for_such_a_result` | Sound. The old test was wrong to demand a plain resume after `--unchanged`, since without notes that cannot be told from a resume after a change. It still demands the first refusal, and the same answer twice. With `test_but_that_does_not_cover_a_later_change` it is stricter. |
| `test_jets_that_were_clipped_are_not_taken_for_land` | Sound, and as strict in what it demands: the data and the comparison are the same. It is now a strict expected failure, since its fix was undone, and turns a refusal into the `AssertionError` that the mark needs. The refusal that it meets is that of the patch. |

The new expected failure, `test_so_it_does_although_its_reader_had_no_room_for_the_note`, failed in all of 98 runs, many of them on two busy cores. In the 93 that were examined, it failed at its last assertion. In 16 of those the resumed machine did not print the old answer, but ended with status 0 and named the machine that has the output.
