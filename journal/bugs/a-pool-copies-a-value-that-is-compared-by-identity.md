# A pool copies a value that a callback compares by its identity

Group: identity. Kind: wrong answer. Rank: 3. State: open.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** `np.nan in missing` is true on the script's host, since the list holds that very object, and false on a pool. The check also saw a module miss a subclass of the script's that it looked for by `__subclasses__()`.

**Cause.** A value travels as a copy, and only what the callbacks name travels at all.

**Attempts.** It is [fixed for plain objects of the analyst's modules](a-pool-has-two-copies-of-a-modules-object.md), but not for those with slots or a pickling of their own. Pickle asks no reducer about a float, so to keep that would cost a call for every number that is sent.

**To avoid it.** Compare values, as with `np.isnan`.

**Test.** `test_one_answer.py::test_nan_is_found_in_a_list_on_a_pool`, which is expected to fail.
