# What a user adds to an output while `finish` runs is replaced by a later job

Group: output. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the mends for output, by adding a variable to a published NetCDF file while the job's `finish` waited. [Lending outputs to `finish`](finish-that-adds-to-the-output-fails-the-job.md) brought it.

**How it showed.** The next run of the script replaced the file, and no copy of the variable was left. Promise 82 says that a job never replaces an output that the user has added to.

**Cause.** Whatever has the output's name when `finish` returned was sealed as the job's work. The file system does not say who changed it.

**Fix.** It is no longer sealed. The marker of the loan stays, with the changed output's stamp, and the next writer keeps that version as `displaced-*`.

**Test.** `test_publishing.py::test_what_a_user_adds_while_finish_runs_is_not_replaced_by_a_later_job`

**Cost.** Each further run of a job whose `finish` adds to its output leaves a `displaced-*` for the user to remove. Three tests that asked for none now count them.
