# The third stop between the same two jobs failed the program

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** With `--jobs-dir`, the resume said that the program had been killed on 3 machines in turn.

**Cause.** Leaders were counted over all launches, also those that the user had stopped.

**Fix.** A machine counts only those that come after its own start.

**Test.** `test_between_jobs.py::test_any_number_of_stops_between_two_jobs_does_no_harm`

**Cost.** None.
