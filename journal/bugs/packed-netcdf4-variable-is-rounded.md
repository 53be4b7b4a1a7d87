# A packed variable of netCDF4 was rounded to float32 in a step

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** Quantiles, the top cell and regions differed from NumPy's.

**Cause.** Its `dtype` is that of the stored numbers, and not of those that it gives.

**Fix.** The types of its scale and offset count too. Behind `dask.array.from_array` it is [refused](lazy-cells-are-cast-to-the-declared-type.md) until it is given its type.

**Test.** `test_masks.py::test_a_packed_variable_of_netcdf4_has_the_type_that_it_unpacks_to`

**Cost.** None.
