# The library's calls matched variables of netCDF4, and arrays of NumPy, by their leading axes

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer.

**How it showed.** In a square basin, `bw.map_overlap(np.divide, nc["sst"], nc["dx"], depth=0)` applied `dx(x)` along y.

**Cause.** Each such array became a DataArray with the names `dim_0`, `dim_1` and so on, from the left.

**Fix.** Variables of netCDF4 and Zarr keep their files' names. Those that differ only as `x` and `x_face` do still stand for one axis. An array without names takes the last axes, as in NumPy. One of Dask is refused beside a DataArray, as one of NumPy was.

**Test.** `test_coordinates.py::test_arrays_that_are_not_of_xarray_are_broadcast_along_the_right_axes`

**Review.** A reviewer paired 14 kinds of array, before and after the fix. It let [a reversed variable pass, and refused a DataArray without names](bare-variables-are-matched-upside-down.md). Both are fixed.

**Cost.** A script that called the dimensions of a variable of netCDF4 `dim_0`, or relied on the leading axes, must be changed.
