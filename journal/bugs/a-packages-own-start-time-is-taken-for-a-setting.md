# A package's own start time was taken for a setting

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** The script called `physics.begin("job")`, which put a local `now` into a table. The unchanged job was refused.

**Cause.** Every local variable of a function was taken for something that it had been given.

**Fix.** Only its parameters are, and the variables that get their values from those.

**Test.** `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`

**Review.** A reviewer called the setters of matplotlib, pandas, NumPy, xarray and Dask before a job. It was resumed.

**Cost.** None.
