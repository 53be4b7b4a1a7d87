# A replaced store or file that only its own library can read got the old dates

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the [third search of input](../reviews/third-search-of-input.md).

**How it showed.** A rolling forecast was opened with a token in a header, through `fsspec.get_mapper` or `file://`, inside a wrapper of Zarr's, with `mode="a"`, or as a group of a NetCDF file. It was replaced, and `bw.reduce` gave the new cells
under the old dates, with status 0. The local ones were also unpacked by their old scale, and the census of a file behind a token gave the new eddies on the old days.

**Cause.** The coordinates that xarray had loaded were compared only with those that the engine reads. Where it cannot, only the field's header was compared, and for local input or the census's copy nothing.

**Fix.** The array's own library reads them again: for remote input in the reading process, under its deadline.

**Test.** `test_moved_coordinates.py::test_moved_dates_are_noticed_where_the_engine_cannot_read`, `test_moved_coordinates.py::test_so_is_local_input_that_the_engine_does_not_read` and `test_moved_coordinates.py::test_so_is_a_remote_file_that_the_census_reads`

**Review.** A reviewer read the code and ran its tests, and tried no other trigger.

**Cost.** The coordinates of each such store or file are read once more before a job, and the census starts a reading process for such files. Coordinates of text are not compared.
