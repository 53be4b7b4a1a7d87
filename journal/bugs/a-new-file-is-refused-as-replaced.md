# A file that the script had just written was refused as replaced

Group: library. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** [An independent check of the calls on xarray](../reviews/calls-on-xarray.md). An independent check of the census at 66255f74 met it with every second day.

**How it showed.** A script wrote a file and opened it. It then assigned an equal time coordinate, upsampled with `.resample().ffill()`, or took a slice with a step under Dask. The next call said that the file "was replaced after xarray had opened it".

**Cause.** A file that is newer than the process was accepted only if the array's dates could be traced to it. The translator could not follow a step, and the other two lose the dates.

**Fix.** There are [three more kinds of evidence](../declared-input.md#more-evidence-of-an-opening): any rearrangement by Dask, all the labels that a sliced coordinate still holds, and the NetCDF file that xarray has open.

**Test.** `test_moved_coordinates.py::test_a_notebook_may_write_a_store_and_open_it_and_analyse_it` and `test_a_netcdf_file_that_xarray_holds_open_needs_no_other_array`

**Review.** An independent check got a wrong answer from our first version, by copying a file over the open one. That is mended and tested.
