# A remote store that a package opened for a callback was not watched

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The author of [the fix for stores that callbacks open](a-remote-store-that-only-a-callback-opens-is-not-watched.md), as its limit.

**How it showed.** Callbacks asked an installed catalog for an array on a web server, in two rounds. It was rewritten in between, and the job gave old and new cells with status 0.

**Cause.** The plan got the step that compares such stores only if the analyst's own code named Zarr or a function that opens one.

**Fix.** It also gets it if that code names an installed package whose source does. [A package that leaves it to another](chunks-of-a-store-that-the-job-does-not-know-are-land.md) is still missed.

**Test.** `test_unknown_stores.py::test_a_remote_store_that_only_a_callback_opens_is_refused`

**Review.** A reviewer ran callbacks that name netCDF4, h5py, fsspec, cftime and pytest, a missing package and a relative import. The job was right.

**Cost.** A script reads the source of each such package once, but not that of NumPy, SciPy, pandas, xarray or Dask. A job that names one which can open a store has four more merges and a condition.
