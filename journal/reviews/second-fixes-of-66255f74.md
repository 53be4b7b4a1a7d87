# The second fixes of 66255f74

9 January 2027. Six more independent checks, each by a model that wrote none of the code, ran on one overloaded host. Each find has its page among [the bugs](../bugs/README.md), or is told on that of the fix which it broke.

| check | commit | finds |
| --- | --- | --- |
| The recorded requests against all 271 promises | eb6553ec | 7. It called 237 promises kept, 31 broken and 3 unchecked. Of the kept, 70 rest only on tests that it matched to them. Its checkers rejected all 194 kinds of altered record. 365 trials with faults and 525 calls on pools gave no wrong answer |
| Backups, upgrades, pools and resuming | eb6553ec | 13 |
| Clients and connectors | eb6553ec | 13 |
| The fixes to outputs and grids | 82fcb02c | 7, of which 6 were made by the fixes |
| The fixes to the engine | 82fcb02c | 2, both made by the fixes |
| The fixes to pools, resuming and `apply` | 82fcb02c | 3, all made by the fixes |

What was changed in answer to the last three has had no independent check on the real system.

## Tests that failed only now and then

CI refused eb6553ec for two tests. One matches [a race after a partition](../bugs/a-healed-partition-is-blamed-on-sound-machines.md), and the other probably [a file that was closed on another thread](../bugs/a-dropped-netcdf-file-is-closed-on-another-thread.md).
Two more failed once under load, in `test_resuming_series.py` and in the test of Slurm's warning. Both were races in the system, and are fixed.

## Seeds of the simulator

- At eb6553ec: 200,000, as 8,000 from 7,100,000 past the start of each of 25 families. Nine failed: 35944600215, 45944604891, 46132101951, 75007100481 and 85007100481 (four bugs of the protocol, each fixed with a story that failed before); 45944607475, 49007100345 and 49007105509 (the model, and a checker); and 55007106037 (open). 35937501806 was found besides, and has the cause of 46132101951 by its message.
- At c0b5a68f: 200,000 more, as 8,000 from 8,200,000 past the start of the same 25 families. Four failed, all open with pages and tests: 35945707864 and 55008204148 (both fail at eb6553ec too), and 75945701279 with 65945701279.

## The tests that changed

A model that wrote none of them read these changes at 275e328a. It agrees that the checkers of notices and of repairs were wrong, but finds six things weaker than they should be. None has been mended yet.

| where | what would restore it |
| --- | --- |
| `checkers/notices.cpp` | If nobody stays, excuse a window only after `grace_for_node()`. Excuse only the recovery and the missing verdict, and not the checks of pauses and copies. Judge each leaver by itself |
| `checkers/replicas.cpp` | Count as progress only the blobs of that log, on a live machine that lacked some |
| `checkers/pauses.cpp` | It lets a pool's job go on with one copy of input that is not re-readable, against promise 29 |
| `jobs/model.cpp` | Use the span only for scatters |
| `RivalJobs.NoneReplacesAnEditionThatCameAfterItBegan` | Keep the old runs on one site too |
| `test_a_late_day_in_the_place_of_one_without_eddies_is_refused` | Restore the case of a catalog without links |

`tests/python/conftest.py` now collects garbage before each test; `test_script_threads.py` keeps that trigger. After that reading, `test_a_holder_that_wakes_after_its_result_was_given_up_goes_on_with_the_published_one` gained the first resume, which is now refused. It keeps all of its assertions.

These are the authors' own accounts.

### Publishing and appending

- test_known_issues_of_outputs.py is gone: its tests are in test_late_machines.py and test_appended_dates.py, with more cases. Two of test_known_issues_in_python.py are now in test_resuming_appends.py.
- `RivalJobs.NoneReplaces...` draws a site for each launcher, which changes its random runs. The planted bug `replace-what-a-resume-finds` follows the changed line.
- `test_two_finished_appends_pass` and `test_without_locks_a_second_node...` each have a second case.

### The census, grids and written fields

- `test_census_select.py::test_the_other_files_of_a_long_record_are_not_opened` demanded the shortcut that broke promise 203. It is now `..._are_opened_once_for_their_dates`: at most one more GET for each file, and a misplaced file must be refused.
- `test_compute_append.py`, three cases with integers of 2^60 and an encoding `_FillValue`, which xarray read rounded: the fill value is now an attribute. The assertions are the same, and `test_encodings.py` asserts the refusal.
- `test_fingerprint.py`: cases for the new argument `fold`. `test_encodings_at_random.py`: a ninth case, `Job.label`, so seeds map to cases by 9.

### Pools, scripts and resuming

- `test_one_answer.py::test_a_modules_setting_that_is_read_by_a_formatted_name_is_compared` expected a refusal. It is now a row that expects the host's answer. The resumes of that file's second table now run with `PYTHONHASHSEED=random` in place of none, which is stricter.
- `test_sharing.py::test_a_job_that_hashes_strings_is_resumed_only_with_the_same_hashes` expected a refusal if the resume's shell had another seed. The resume now takes the job's, so the refusal is asserted for a job that had no seed.
- `test_resuming_series.py::test_a_job_is_not_given_the_result_of_one_that_the_script_skips`: two of its three cases expected a refusal, and now the right answer.
- The simulator's checker of pauses allows a lone start and a lone commit only with `goes_on_with_lone_input`, which only the new story sets.
- `tests/cluster/test_known_issues.py` is deleted: its only test moved to `test_lasting.py`.

### Faults and saved work

- `checkers/lineages.cpp` follows several commits that are set aside, and now requires the very commit that was given up to be among them. `replicas.cpp` and `lasting.cpp` follow the new type.
- `jobs/model.cpp` took the closing rounds of an array merge from the engine only beyond 64 blocks, and now does so beyond a span of 64. In seed 45944607475 (40 blocks, schedule 34,2) all saved states equalled the model's, but the model had counted one round too few.
- `checkers/notices.cpp` excuses a window that the machine was in at its notice, and that outlasts three quarters of the grace (promises 60 and 244). If others stay, the machine must still be let go. `Sliding.MachinesAreLetGoThoughTheirWindowsOutlastTheGrace` became `MachinesWaitForACommitThroughAWindowThatOutlastsTheGrace`.
- `checkers/replicas.cpp`: only where the window is one byte, and only for logs, a repair past the limit passes while it stores a new needed blob in every second.
- `test_node.py::test_a_holder_that_wakes_in_finish_does_not_pass_a_withdrawn_result_for_the_answer` relied on the unwarned resume. It is now `test_stalled_finish.py::test_a_resume_that_knows_of_no_stalled_holder_is_told_of_it`, with all of its assertions.

The author of these was also the second reader of the checkers that changed before eb6553ec:

- `checkers/pauses.cpp` (a01bda6b, 7c5343b5): accepted. `need_a_third` excuses a pair only if every shard is kept somewhere and the pair lacks one. It has one gap: it does not ask whether that third machine is out of reach, but if it is sound, its own pairs are checked. The checker still found two real bugs in the new seeds.
- `checkers/launches.cpp` (60fc0a67, f1d14685): accepted. The first commit alone was too lax. After the second it ignores "running" only from a coordinator that is no member and had no current heartbeat of one, and it judges that from real arrivals.
- `pause_test.cpp` (a319033f, 9931d12d): as strict as before. The 30 random jobs are back word for word, beside two more tests.

### Signals and memory

- `test_sliding_memory.py`: both old cases are as they first were (2 and 12 MB declared, `--memory 300M`, limit 300).
- The `--by-slurm` case of `test_a_script_outlives_a_stall_while_it_writes_netcdf_itself` ran nodes without Slurm's command, where the fix lies. `test_stalls_under_slurm.py` replaces it, on a real Slurm, and also checks the file.
- `test_known_issues_in_python.py` is gone. Its last test is now `test_sliding.py::test_either_of_two_variables_that_run_opposite_ways_may_be_the_one_that_is_read`, on two machines and with `--check` too.
