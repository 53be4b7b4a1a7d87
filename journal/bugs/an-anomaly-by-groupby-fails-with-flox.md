# An anomaly by `groupby` failed if flox was installed

Group: library. Kind: crash. Rank: 2. State: fixed.

**Found by.** An independent check of the library's calls. It broke promise 96.

**How it showed.** `bw.compute(sst.groupby("time.month") - sst.groupby("time.month").mean())` of three yearly files failed with an IndexError in flox.

**Cause.** A small result of Dask is computed before the job, and each of its chunks was kept as an array. An inner step of flox declares an array, but its chunks are dicts.

**Fix.** A chunk that is a dict, a list or a tuple is kept as it is, and the steps above it are left to Dask.

**Test.** `test_dask_steps.py::test_an_anomaly_is_computed_although_a_step_of_its_climatology_gives_dicts`.
