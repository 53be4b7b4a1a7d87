# A small result cannot be written if Zarr is set to version 2

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search of output](../reviews/third-search-of-output.md).

**How it showed.** With `default_zarr_format=2`, `bw.reduce` to a number in a `.zarr` failed, in a folder with "No such file or directory".

**Cause.** xarray writes such a result, by Zarr's settings, and the seal needs the root of version 3.

**Fix.** It is told to write version 3, as every other output is.

**Test.** `test_outputs.py::test_a_small_result_is_written_although_zarr_is_set_to_version_2`

**Review.** A reviewer reduced stores of versions 2 and 3, with dates and labels, to zeros in both formats. The results were as before the fix.

**Cost.** None.
