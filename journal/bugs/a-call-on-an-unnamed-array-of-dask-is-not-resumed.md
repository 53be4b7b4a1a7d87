# `reduce` and `compute` of an unnamed array of Dask could not be resumed

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** Tried as a new user would. It broke promises 61 and 186.

**How it showed.** After `bw.reduce(xr.DataArray(da.stack(delayed_days)), ...)`, every resume was refused as "another program", even with `--unchanged`.

**Cause.** xarray names such an array after its graph, whose name has a random token. These two calls made that the name of their variable.

**Fix.** A name that is that of a layer of the array's own graph, and ends in a token, counts as none. The variable in an output is then `result`, as for any unnamed array.

**Test.** `test_unnamed_arrays.py::test_a_call_on_one_is_resumed`

**Cost.** A script that looked for the token in the file must use `result`.
