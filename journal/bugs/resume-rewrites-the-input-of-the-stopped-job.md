# Without `--dir`, a script that was stopped in its second job could not be resumed

Group: scripts. Kind: broken promise. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The resume ran the first job afresh and replaced its output. The second job, which read that, was then refused for good.

**Cause.** Nothing linked the directories of a program's jobs.

**Fix.** A run of a program has one directory, that of its first job, and the later ones lie in it (`program_dir.hpp`). A resume of any part runs the program again, and each job finds its own directory by its identity (`earlier_jobs.hpp`).

**Test.** `test_resuming_scripts.py::test_the_printed_command_goes_on_from_the_commit`, and `test_resuming_scripts.py::test_a_script_is_stopped_in_each_of_its_jobs_in_turn`

**Cost.** `job.json` has new fields. The stores in a directory that Blockwork chose stay until the program has exited with status 0, and not only until their job is done. A new `--dir` may not hold `from-start` or `job-N`.
