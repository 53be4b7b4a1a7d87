# A second reading of the tests that changed when jobs began to slide

By an independent check that wrote none of the changes. The verdicts are a model's. Every file under `tests/` that lost or changed a line was read beside its original, but for `world/describe.cpp`, which only prints traces.
Where a verdict says that something was seen, the test was run. Nothing under `tests/soak`, `tests/audit` or `tests/unit` was run for this reading.

No weakened test hid a wrong answer. One limit had been lengthened after seeds failed, and is as it was again. Three seeds outside the ranges of `make test` led to fixes in the protocol.
**One weakening stands:** a census whose windows divide its chunks no longer inflates each chunk once in the job.

## The simulator

| File | Verdict |
| --- | --- |
| `checkers/liveness.cpp`, the limits | **Weaker. Replaced.** Both limits had grown, in every job that slides, by four disk latencies for each piece, which is 12 s a piece on a slow disk. Without that, 3 of 20,000 seeds fail (75000008462, 75000008702, 75000009992), all for standing still. Each has a slow disk, and sets `output_window_bytes` to 1, so that a replica may fetch only one piece at a time. The trace of the first shows it doing so steadily. So the test was wrong about what an advance is. The old limits are back. Only in seeds with that setting, a blob that is new to a slow disk counts as an advance |
| `checkers/liveness.cpp`, a writer's fetching after the end | **Slightly weaker. Narrowed.** It could have hidden a node that is late to learn of the outcome. It now counts only once all live nodes know |
| `checkers/commits.cpp` | **Weaker, without need. Restored.** A committed window could run again in any epoch but a rollback's |
| `checkers/staging.cpp` | **Weaker. Narrowed.** Any piece could stay until the end. Now only those of windows beyond the last commit may |
| `checkers/checker.hpp` | **Weaker. Restored.** `rounds`, `merges`, `lead` and `restores` did not run for a job that slides, although its windows have rounds. They do now. On sliding seeds they catch `do-not-wait-for-partners`, `mix-two-rounds` and `swap-two-values-of-a-group` |
| `checkers/segments.cpp` (new) | **Tightened.** Any machine's comparison of the input counted for all. It now counts only for blocks that this machine has read. The checker still does not know whose attempt counts |
| `checkers/recovery.cpp` | Sound, since there is no placement to check. Its new rule is off for the rest of a run after the first duplicate. It found the bug below |
| `checkers/notes.cpp` | As strict. It compares the whole note |
| `checkers/replicas.cpp`, `truth.*`, `launches.cpp`, `run.cpp` | Stricter. Stripes are counted too, and the excuse for a job that waits for the word is gone. Excusing a disk that really is still full is sound |
| `checkers/outcomes.cpp` | Sound. A callback cannot be tried on a machine that may run none |
| `planted/`, `CMakeLists.txt`, `scenario.*` | As strict. Every old bug keeps its meaning and its checker, and no range of seeds has changed |
| `jobs/`, `world/`, `publishing/model_output.cpp`, `stories/replica_manager_test.cpp` | As strict. They have additions and renames |
| `stories/sliding_test.cpp`, replicas that die in turn | The deaths had been put off from 100 to 300 ms, with slower disks. Both timings now run, and pass |
| `stories/scale_test.cpp` | Stricter. Two machines may have many peers, where five could |

About 36,000 seeds that slide were run, and three more of them failed for reasons that were not yet known:

- In 75000017366 a worker heard of a rollback before it heard that its task was cancelled, and finished a dropped window. The node now cancels first.
- In 75000014937 the committed rows still have one live replica 11 s after a holder's eviction. The new replica is fetching them, three pieces in each round trip, which is all that this seed's setting allows. The next replica now begins when a holder seems dead. The seed already passed before 9be870e8, so it does not test that commit.
- In 75000012473 a member of a team, which has none of its blocks, loses a worker, and the finished window is computed again. Every machine of a team now has some blocks.

## Real processes

| File | Verdict |
| --- | --- |
| `loads.py`, `shim.*`, `cluster.py`, `conftest.py`, `local_trial.py` | Sound. The old ocean is one window, and would never commit. In 70 cases of the census, every status that could be read as the job was released had at most 9 of 96 windows finished, or 1 of 2 for the shared census. So the faults strike in mid-work |
| `test_partitions.py`, a coordinator that is cut off from both holders | **Weaker. Restored.** For the census, any repair switched both assertions off, and in 10 of 10 runs the job never paused. A pause now always demands a new coordinator. A second test holds the fourth machine's disk, and saw the pause and the takeover in 6 of 6 runs |
| `test_partitions.py`, the rest | As strict. Queued envelopes wait for one commit, since there is no second. On the larger side the lone machine may be the coordinator already, but the drill keeps the takeover. The unchanged test of two halves paused for good once before d2482f8a, and passed 10 of 10 runs after it |
| `test_disks.py`, `test_local_machines.py` | As strict. They strike the real holders, with the same assertions |
| `test_chunk_sharing.py`, deaths in rounds 14 and 20 for 30 and 70 | They strike in mid-work, with 16 to 32 blocks moved, which is now asserted. **But no machine fetched a byte from another any more**, so the sharing of chunks that outlast a window of `each_window` had lost this test. **Restored** with `sharing_job`: 4 to 5 MB are fetched, three deaths strike, and without one each chunk is inflated once |
| `test_chunk_sharing.py`, the census inflates each chunk once | **Weaker, and it stands**, since the product is weaker. In the two cases where `--window` divides chunks, three machines inflated 144 and 180 for 108 chunks. It costs only time. The other cases, and one machine, are exact |
| `test_chunk_sharing.py`, ghosts | Stricter |
| `test_census_faults.py` | As strict. `--replay-log 0` no longer forces a rollback of the census, and `test_limits.py` keeps that with the drill. The death in batches has windows that all machines share, as the original had. Two deaths were not shown to strike, and now are |
| `test_census_windows.py` | As strict. It still strikes each round of a second window, and now demands that blocks move. Every commit is at a window's end, so that assertion had no subject left |
| `test_census_grids.py`, `_input.py`, `_joining.py`, `_labels.py`, `namespaces.py` | As strict or stricter. Two remedies and one case are back |
| `python/test_label.py` (unchanged) | **It had lost a scenario**, since tracks along the first axis now slide. Deaths with tracks along another axis are added |
| `test_report.py` (unchanged), `python/test_sliding.py` | Their deaths strike, which is now asserted |
| `test_refusals.py`, `test_remote_input.py` (unchanged), `test_long_records.py` (new) | Sound. Each change of input comes while the job is held, and each test demands a refusal or a message that a finished job could not give |
| `python/test_notebook.py`, `python/test_zarr_filters.py`, `audit/` | Sound. They follow a word, a case that Zarr itself is said not to read, and the number of blocks in a window |

## Soak, unit and fuzz tests

| File | Verdict |
| --- | --- |
| `soak/promises/checker.py` | **Narrowed.** The excuse for a holder that lacks stripes now needs a trial with stripes |
| `soak/promises/recorder.py` | Weaker only for stripes, where all machines are asked again together, as the amended promise 79 says |
| `soak/promises/analyses.py`, `campaign.py`, `soak/launches.py`, `simulation.sh` | Stricter. There are three more workloads in the cycle, so an old seed may name another trial |
| `unit/census_test.cpp` | Sound. The tests of weights and of windows that grow with the fleet have no subject left. Memory is compared from 16 snapshots, not from 8 |
| The other files of `unit/`, and `fuzz/` | As strict. They follow new interfaces, or gain cases |

## Owed from the last reading

- `test_identity.py` again has the undeclared file that changes while a machine is away. It is [an expected failure](../bugs/an-undeclared-file-that-is-edited-during-a-launch-is-not-noticed.md): the job ends with status 0, having read both 7 and 8.
- Three tests of `test_output_in_buckets.py` allowed any number of `-unsettled/` markers. A stalled writer must now leave none, and a resume exactly that of the dead writer.
  Where chance decides which answers are lost, each Zarr store may have one, and other outputs none.

## What the checks themselves changed

A further independent check, also a model's, read these on df16dd20. It ran only the Python cases below.

| Change | Verdict |
| --- | --- |
| `checkers/liveness.cpp` | Both limits are the released ones. Two more things count as an advance, only in jobs that slide or have stripes. Any new blob on a slow disk counts, not only a piece, but the limit on the whole job still bounds that |
| The other edits of checkers above | As strict for jobs that do not slide |
| `soak/promises` | As strict without stripes. With them, no holder is asked alone any more, so the first sentence of promise 79 is not tried there. Any output that was seen excuses missing stripes, even the job's other one. The new doctor of checksums is sound |
| `unit/staging_area_test.cpp` | Stricter. The test that was replaced had not been released. For Parquet, the fourth harm strikes only the first file |
| `test_output_in_buckets.py`, after the reading above | As strict. It ignores the trial uploads of the start, so the stall still strikes the real one |
| `cluster/CMakeLists.txt`, `setting_job.cpp`, `sharing_job.cpp`, and the other later changes | They only add cases |
| `Keeper::on_record` | Right. Dropped tasks are cancelled before workers are configured |
| A generator for each block | Right. Five kinds of callback in two windows were seen to draw different numbers |
| A late file without records | Right. All files of the first plan are compared again, and the second may read only those |
| `Record::touched_input` | Right once a record exists. A first record that the second plan proposes would lack it, but no way was found for a census to get there |
| Lists of dates | **A variant was left, and is fixed.** In a list of `datetime64` with mixed units, the year 3000 became 1830. See `test_a_list_of_dates_may_mix_their_units` |
| Variables that are only named, in `_dimensions.py` | **Not whole, and open.** If the job's input lacks the coordinate, the first variable that is found settles its order, even if it is never read. Reading the other was seen to be refused. By the code, a step of the library would also reverse a block's DataArray to that order, if the block spans the axis. That was not run. Refusing such jobs would undo the fix, whose test has this very case. The order should stay unsettled until a variable is read |
