# The other machines exited with 0 when a script failed between its jobs

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** The machine that went on after the first job got an exception, and exited with 1. The other two exited with 0, although the second job never ran.

**Cause.** The shared directory said that the program had ended, but not how.

**Fix.** A leader that exits with another status than 0 says so there. The others then exit with 1, and name that machine and the command that resumes. That takes the ending back, so all machines join the later jobs.

**Test.** `test_between_jobs.py::test_no_machine_exits_with_0_if_the_program_fails_between_two_jobs`

**Review.** A reviewer had a script on three machines fail after its first job, then after its second, and resumed it each time. All exited with 1 both times, and with 0 at last. `test_a_script_that_kills_its_machine_is_not_tried_on_every_one` now expects 1 in place of 0 of the last machine, and is as strict.

**Cost.** None. `blockwork status` still speaks of the latest job, which is done, and not of the script.
