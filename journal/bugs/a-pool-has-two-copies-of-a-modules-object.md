# A pool has two copies of a module's object

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** A script imported `ATLANTIC` from its module, and a callback asked `basin_of(x) == ATLANTIC`. The sum was 0 in place of 50.

**Cause.** The function was sent by its name, and the object as a copy.

**Fix.** A plain object in one of the analyst's modules is sent as its place there, with its attributes. That does not cover the identity of a float, as in `np.nan in a_list`, nor objects with slots or a pickling of their own.

**Test.** `test_one_answer.py::test_a_series_of_jobs_prints_on_a_pool_what_it_prints_here`.

**Cost.** None.
