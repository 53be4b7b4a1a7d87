# The census ignored dates or a pole that the script had corrected

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the census and its outputs. It breaks promise 94.

**How it showed.** After `assign_coords(ocean_time=...)`, a lazy Dataset had the catalog of 2000 and not of 2020. With a corrected rotated pole, its eddy lay at 10° W and not at 10° E. `.load()` gave the right ones.

**Cause.** A Dataset that equals its files is read from those. The comparison left out dates beside the axis, and the grid mapping.

**Fix.** It covers both. One function lists the variables that may hold the dates, for the comparison and for the description.

**Cost.** The script opens each file once more if the dates lie beside the axis, as it already did for the axis itself. A Dataset with a grid mapping that its files lack is read through xarray.

**Test.** `test_census_dates_and_poles.py::test_dates_that_the_script_puts_beside_the_axis_count`, and the next two
