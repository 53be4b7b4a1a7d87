# A file whose units were padded with a zero and spaces was refused as replaced

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the [third search of input](../reviews/third-search-of-input.md).

**How it showed.** A recent file was opened by SciPy or h5netcdf with `decode_times=False`. The units of its time ended in a zero byte and spaces, as Fortran may write them. It was refused as replaced.

**Cause.** Those libraries keep such zeros, and the engine drops them. The texts were compared as they were.

**Fix.** They are compared without zeros.

**Test.** `test_moved_coordinates.py::test_units_that_fortran_has_padded_are_not_taken_for_others`

**Review.** A reviewer read the code and ran its tests, and tried no other trigger.

**Cost.** None.
