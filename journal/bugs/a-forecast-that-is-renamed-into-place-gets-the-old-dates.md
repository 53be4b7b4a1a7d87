# A forecast that was older than the script, and was renamed into place, got the old dates

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the [third search of input](../reviews/third-search-of-input.md).

**How it showed.** `next.zarr` was written before the script began, and was renamed to `latest.zarr` after xarray had opened that. `bw.reduce` gave the new cells under the old dates, with status 0.
So did a NetCDF file whose folder was exchanged, once xarray had closed it.

**Cause.** Coordinates were compared only if the file, or the array's own folder, had changed since the process began. Renaming a folder changes no time beneath it. The earlier test wrote both stores within the second that is allowed for rounding.

**Fix.** The note of each opening also has the inode and its time of change. They are compared if those differ, whatever the clocks say.

**Test.** `test_moved_coordinates.py::test_a_forecast_that_is_older_than_the_script_and_is_renamed_into_place_is_refused`

**Review.** A reviewer read the code and ran its tests, and tried no other trigger.

**Cost.** One `stat` for each file or array that xarray opens. What was [opened before the import](a-store-opened-before-the-import-is-judged-by-its-dates.md) has no note.
