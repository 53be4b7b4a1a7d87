# A pool gives several jobs the same random numbers

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** With a generator in the analyst's module, all members of an ensemble were equal. SciPy's `rvs`, a `RandomState` and a list of generators gave other numbers than on the client's host.

**Cause.** The client imitated the draws that a job makes as it starts, but only for the generators that it had pickled, and not by the same rules. NumPy's shared generator also arrived twice.

**Fix.** Shared generators are sent as their place, with their state. The machine sends all states back with the answer, and the imitation is deleted.

**Test.** `test_one_answer.py::test_a_series_of_jobs_prints_on_a_pool_what_it_prints_here`.

**Cost.** A call that fails on a pool leaves the client's generators as they were.
