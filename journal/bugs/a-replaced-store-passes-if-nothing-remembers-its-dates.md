# A replaced store passes if the script has reduced its dates away, and kept nothing that has them

Group: input. Kind: unnoticed change. Rank: 3. State: fixed.

**Found by.** Mending [the same fault where the Dataset is kept](a-replaced-store-passes-once-time-is-reduced-away.md). It breaks promise 89.

**How it showed.** The store of `xr.open_zarr(path).sst.groupby("time.day").mean()` is replaced between that line and the call, by one of the same shape. The call gives the new cells under the old days, just as xarray does. So it does under latitudes that were put in another order, if the script has kept only a formula, or a Dataset that it has sorted or renamed. Maps of coordinates that it has loaded are not compared either, since scripts often take those from a file of the grid. Nor are dates that are no dimension, once `.load()` or `swap_dims` has made them look like the script's own.

**Cause.** Nothing in the process has the old dates any more, and xarray keeps no time of the opening.

**Why it stayed open.** We compared two scripts. One opens a store, which is then replaced by that of the next day. The other opens the new store, and labels its days with one less, which is sound. If the store is given as a URL or as an object, both arrays have the same name in Dask, which is a hash of the whole graph, and the same labels and encoding. They lie above the same store. So a rule that sees only the array and the store must treat both alike. To refuse both would refuse every mean over time of a remote store, unless its Dataset is kept. Only a hook in xarray, which notes each opening, could tell them apart.

**Attempts.** If the store is given as a local path, xarray puts the time of its folder into the hash, so the two names differ. The time cannot be read from the hash. One can only open the store again, and see whether the name is the same. But the hash also covers the spelling of the path and all arguments: of 8 usual ways to open an unchanged store, opening it again by its absolute path gave the same name for 1. So another name shows no replacement, and a refusal on those grounds would hit sound scripts.

**Fix.** The lack of evidence is now a refusal, [unless the store is older than the process](../replaced-stores.md). The refusal names `bw.open_dataset`, which keeps the evidence that xarray does not.

**Test.** `test_moved_coordinates.py::test_a_move_shows_although_no_array_has_the_dates_any_more` and `test_rewritten_stores.py::test_the_order_is_compared_although_the_dataset_is_not_as_it_was_opened`.
