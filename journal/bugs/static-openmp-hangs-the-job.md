# A program with a static OpenMP hung in round 0

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Every worker waited for threads that only its parent had.

**Cause.** The launcher found OpenMP by the name of its file.

**Fix.** It also refers weakly to `omp_pause_resource_all`.

**Test.** `test_threads.py::test_openmp_may_be_linked_statically`. This test was not run without the fix; the reviewer's reproducer fails without it, and passes with it.

**Cost.** None.
