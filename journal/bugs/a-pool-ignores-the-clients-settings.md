# A pool ignores `np.errstate` in a call of the library

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** Under `np.errstate(all="raise")`, a division by zero failed on the client's host, and gave inf on a pool.

**Cause.** No setting of a package was sent, although such a call needs no word.

**Fix.** The client sends NumPy's handling of errors, its filters of `RuntimeWarning`, xarray's options for arithmetic and attributes, and Dask's for arrays.

**Test.** `test_one_answer.py::test_a_call_of_the_library_obeys_the_clients_settings`.

**Cost.** None.
