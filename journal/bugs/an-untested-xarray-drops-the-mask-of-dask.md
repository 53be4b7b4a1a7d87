# With an untested version of xarray, a job lost the masks of Dask's chunks

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, from a lead.

**How it showed.** The chunks of a lazy DataArray masked the value -999. Its least value was 1; but with xarray's version taken for an untested one, it was -999.

**Cause.** On that route the cells were taken as xarray's `values`, which has no mask.

**Fix.** They are taken from Dask's own array, by [the fix for a reduction's mask](a-reduction-by-dask-loses-the-mask.md).

**Test.** `test_private_parts.py::test_that_route_keeps_a_mask_that_the_chunks_of_dask_have`

**Cost.** None.
