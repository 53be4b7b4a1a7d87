# The other machines exited with 0 when a script failed between its jobs

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** The machine that went on after the first job got an exception, and exited with 1. The other two exited with 0, although the second job never ran.

**Cause.** The shared directory said that the program had ended, but not how.

**Fix.** A leader that exits with another status than 0 says so there. The others then exit with 1, and name that machine and the command that resumes. That takes the ending back, so all machines join the later jobs.

**Test.** `test_resuming_scripts.py::test_no_machine_exits_with_0_if_the_program_fails_between_two_jobs`

**Cost.** None. `blockwork status` still speaks of the latest job, which is done, and not of the script.
