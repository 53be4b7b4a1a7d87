# In Zarr, an infinity among the missing values leaves the others unmasked

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for a NaN](a-nan-among-missing-values-unmasks-the-others.md).

**How it showed.** A field was written with an infinity and 1 as its `missing_value`. xarray did not mask the cells that held 1.

**Cause.** An infinity is written as a text too.

**Fix.** Such a list is refused as it is declared. Leaving the infinity out would change what the attribute says.

**Test.** `test_outputs.py::test_an_infinity_among_them_is_refused_in_zarr`

**Cost.** That refusal. NetCDF takes such a list as before.
