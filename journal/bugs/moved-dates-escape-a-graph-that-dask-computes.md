# A rolling forecast is read under its old dates if Dask picks some of them

Group: input. Kind: wrong answer. Rank: 3. State: open.

**Found by.** The developer of the fix for [new cells that got the old dates](new-cells-get-the-old-dates.md), by trying other selections.

**How it showed.** A script opened a store of 1 to 3 January with Dask, and took `isel(time=[2, 1])`. The store was then replaced by one of 2 to 4 January, of the same shape and packing.
The job gave the cells of the 4th and the 3rd under the dates of the 3rd and the 2nd, as xarray itself does.

**Cause.** Every date that the script has kept is still in the store, so only their positions could show the change. Those are known for slices and formulas, but not for a graph that is left to Dask.

**Attempts.** Comparing positions caught every form but this one. Nothing tells when xarray opened the store, so refusing whenever the positions are unknown would refuse every script that writes a store and then picks from it, and every remote one. Not tried: running the graph on an array of positions, which would cost a pass over chunks of full size before each job.

**To avoid it.** Open the store again after it has been replaced, or select with slices, or open it with `chunks=None`.

**Test.** `test_changed_input.py::test_nor_does_a_slice_whose_dates_have_only_moved_in_a_rolling_forecast`, whose last case is an expected failure.
