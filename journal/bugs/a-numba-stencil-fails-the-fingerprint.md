# A job that names a `numba.stencil` raises a TypeError

Group: identity. Kind: crash. Rank: 3. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** It raised "argument of type '_lib_fn_wrapper' is not iterable", on a pool and on the script's own host.

**Cause.** The digest followed the stencil into the compiler that it holds.

**Fix.** A stencil counts, and is sent, as its function and its options.

**Test.** `test_one_answer.py::test_a_series_of_jobs_prints_on_a_pool_what_it_prints_here`.

**Cost.** None.
