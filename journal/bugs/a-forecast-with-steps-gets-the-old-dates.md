# A replaced forecast got the old dates, if those were no dimension

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** Tried as a new user would. It broke promise 89.

**How it showed.** A store with `valid_time(step)` was replaced by the next day's run, after the script had looked at its dates. `bw.compute(ds.u)` gave the cells of day 5 under day 4, as xarray does.

**Cause.** Only the coordinates of dimensions were compared.

**Fix.** Other dates are compared too, if they are still in the cache that xarray gave them at the opening. Those that are still lazy are read with the cells. Our first fix compared all loaded dates that had a file's encoding. An independent check then had unchanged files refused after `rename`, `reindex`, `dt.floor` and `concat`, which all keep that. Maps of latitudes are still not compared: a Zarr array does not say which store it came from, so those from a file of the grid would be refused.

**Test.** `test_rewritten_stores.py::test_dates_that_are_no_dimension_are_compared_once_they_are_loaded`

**Cost.** Those dates are read once more.
