# A finished job that was run again on new machines exited with 0 and wrote nothing

Group: commits. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The same command on new machines, or with empty stores, found the old outcome. Each machine named another as the writer.

**Cause.** Nothing asked whether a machine had been part of the run that had ended.

**Fix.** A machine that took part keeps the run's mark in its store. Any other exits with 2, unless it sees the publication happen, or sees the
published files.

**Test.** `test_node.py::test_machines_that_only_find_an_old_outcome_do_not_call_the_job_done`

**Cost.** A new refusal. It also meets a machine that starts only after a short job has been published.
