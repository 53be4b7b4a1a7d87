# What a user adds to an output while `finish` runs is replaced by a later job

Group: output. Kind: lost data. Rank: 2. State: open.

**Found by.** A tester of the mends for output, by adding a variable to a published NetCDF file while the job's `finish` waited. [Lending outputs to `finish`](finish-that-adds-to-the-output-fails-the-job.md) brought it.

**How it showed.** The next run of the script replaced the file, and no copy of the variable was left. Promise 82 says that a job never replaces an output that the user has added to.

**Cause.** Whatever has the output's name when `finish` returns is sealed as the job's work. The file system does not say who changed it.

**Attempts.** None was built. To undo the lending would bring back a job that can neither run twice nor survive a death, though that lost no data.
Two fixes are left to try. The seal could say that the output changed during `finish`, and a later job keep such an output as `displaced-*`; each run of a job whose `finish` adds to its output would then leave one.
Or outputs could be lent only to a `finish` that asks for them.

**To avoid it.** Edit an output only once its job has ended, or edit a copy under another name.

**Test.** `test_publishing.py::test_what_a_user_adds_while_finish_runs_is_not_replaced_by_a_later_job`

**Cost.** None.
