# The census took land for water in a NetCDF file of `compute`

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the census and its outputs. It breaks promises 93 and 94.

**How it showed.** Packed velocities whose land was NetCDF's default fill were scaled, and saved by `compute`. The land became -33 m/s, and the catalog was empty. The same field from `to_netcdf`, or in Zarr, was refused.

**Cause.** A derived file was known by a `_FillValue` of NaN, or by having no mark. Blocks write NetCDF without a `_FillValue`, so theirs passed for a model's own.

**Fix.** Every field in a file that Blockwork has written gets the same checks. We first asked for one without a `_FillValue`, and a check showed that an `encoding` then hid the land again. A file to which `to_netcdf` was given such an encoding cannot be told from a model's own, and means what it says.

**Cost.** A census of such a file makes those checks, as it did for Zarr. An analytic flow in it may need `--land-is-marked`.

**Test.** `test_census_of_copies.py::test_land_that_compute_has_written_as_a_value_is_no_water`
