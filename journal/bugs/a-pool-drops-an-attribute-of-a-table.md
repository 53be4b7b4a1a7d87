# A pool drops an attribute that the script has set on a DataFrame

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** After `table.limit = 5`, a callback's `getattr(table, "limit", 0)` gave 0 on a pool.

**Cause.** pandas leaves such attributes out of its pickle.

**Fix.** They are sent beside it.

**Test.** `test_one_answer.py::test_a_series_of_jobs_prints_on_a_pool_what_it_prints_here`.

**Cost.** None.
