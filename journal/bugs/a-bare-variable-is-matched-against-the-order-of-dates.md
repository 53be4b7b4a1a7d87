# A variable of netCDF4 or Zarr was matched to a field whose dates ran the other way

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for other coordinates](bare-variables-are-matched-upside-down.md).

**How it showed.** `bw.map_overlap(np.add, sst[::-1], nc["sst"], ...)` added the first day to the last.

**Cause.** One side has dates and the other the file's numbers, so they never had the same values.

**Fix.** The numbers of a file rise with its dates. If one side rises throughout and the other falls, the call is refused.

**Test.** `test_coordinates.py::test_so_it_is_if_the_dates_of_a_dataarray_run_the_other_way`

**Cost.** None. Dates that are in no order are still matched by position.
