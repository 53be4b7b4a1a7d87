# A variable of netCDF4 or Zarr was matched to a field whose axis ran the other way

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes.

**How it showed.** With latitude rising in one file and falling in the other, `bw.map_overlap(np.add, xarray_field, nc["a"], ...)` added the wrong rows. Beside a DataArray, such a call had been refused before [these variables kept their names](bare-arrays-are-matched-by-their-leading-axes.md). Since then, too, `xr.DataArray(array)` beside one of them was refused, or broadcast against it.

**Cause.** They got the names of their dimensions, but their coordinates were not looked at. And the `dim_0` of a DataArray no longer matched those names.

**Fix.** The coordinates in their files are compared, and the same values in another order are refused. Other values pass, as they did, since such a variable cannot drop them. Beside one, a DataArray without names counts as an array of NumPy.

**Test.** `test_coordinates.py::test_a_variable_of_netcdf4_or_zarr_is_refused_if_its_file_has_another_order`, and the one after it.

**Review.** A reviewer paired such variables in ten ways, with groups, text, dates and no coordinates. None was refused wrongly, but [dates that ran the other way](a-bare-variable-is-matched-against-the-order-of-dates.md) passed.

**Cost.** Their 1-D coordinates are read, if a call has several fields.
