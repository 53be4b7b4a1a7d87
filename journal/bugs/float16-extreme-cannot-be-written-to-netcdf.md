# A lone extreme of float16 could not be written to NetCDF

Group: library. Kind: crash. Rank: 3. State: fixed.

**Found by.** A developer, following a reviewer's lead.

**How it showed.** `bw.reduce(field, "max", output="max.nc")` raised a `TypeError` after the job.

**Cause.** xarray writes a result that has no dimension, and NetCDF has no float16.

**Fix.** It is written as float32, as the engine writes the others.

**Test.** `test_statistics.py::test_a_lone_extreme_of_float16_can_be_written_to_netcdf`

**Cost.** Such a result is float32 in Zarr too.
