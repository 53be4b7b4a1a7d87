# A call on a variable in a NetCDF group counts as your own code

Group: identity. Kind: lesser fault. Rank: 5. State: open.

**Found by.** An independent check of the fixes to fingerprints. 66255f74 has it too.

**How it showed.** The resume of `bw.reduce(xr.open_dataset("a.nc", group="g", chunks={}).sst * 2, "mean")` was refused, since "the job runs your own code". It runs none.

**Cause.** The engine does not read groups, so xarray does, and such a call is not closed. The message knows only one reason for that.

**Why it is not fixed.** Nothing has been tried. Nothing is lost, and the message names `--unchanged`.

**To avoid it.** Give `self_contained=True`.

**Test.** `test_closed_calls.py::test_a_call_on_a_group_of_netcdf_is_closed`, which is expected to fail.
