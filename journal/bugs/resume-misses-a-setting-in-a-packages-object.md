# A resume missed a setting that a package keeps in an object, or whose setter gives a result

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Superseded.** The code that this page describes has been deleted, since [saved work now belongs to one launch](../launches.md).

**Found by.** The developer of the search for [settings inside a package](resume-misses-a-setting-inside-a-package.md), which left them.

**How it showed.** The script called `physics.options.set(gain)`, `physics.options["u"] = gain` or `old = physics.set_gain(gain)`, with a gain from a file. The file was changed, and the resume used both values, with status 0.

**Cause.** The search followed arguments only into globals, and only for calls that are statements.

**Fix.** `_settings.py` also follows them into the attributes of an object or a class that the package holds, and for calls whose result is used. Most such calls are no setters, so the function must be named like one, as `set_gain`, `configure` or `init` are.
What it keeps counts only if code that the callbacks may reach names it, so the path of a log does not. Nor does a logger's level, or a table that also describes the machine, as Zarr's options do.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`.

**Review.** A reviewer ran the search on every setter of some thirty packages, among them NumPy, SciPy, pandas, xarray, Dask, Zarr and Matplotlib. It raised nothing.
Scripts that gave their process's number or their `TMPDIR` to the options of those packages were resumed from another login.

**Cost.** If the script has such a call, the names in that package's loaded code are searched at each job's start. That took 0.2 s for NumPy and 1 s for pandas.
The search goes by names alone, so an attribute counts too if reachable code names another of that name. `leave_out_of_fingerprint` takes it.
