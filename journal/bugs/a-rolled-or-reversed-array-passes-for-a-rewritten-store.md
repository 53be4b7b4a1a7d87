# A rolled or reversed array passes for a store that was rewritten in that order

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check, which crossed 27 formulas with four ways to replace a store.

**How it showed.** A script opened a Zarr store with xarray and took `u.roll(lon=2, roll_coords=True)`. The store was then written again in that order. `bw.compute` rolled the cells a second time under the right labels, with status 0.
A formula that was reversed by a slice and copied did the same. `bw.open_dataset` refused both.

**Cause.** The array's labels equalled the store's, which counts as a proof unless the graph permutes the cells. Only picks by a list of positions counted as that.

**Fix.** A slice that runs backwards, and a join of slices of one array that has that array's shape, count too.

**Test.** `test_a_store_that_is_written_again_in_the_order_that_the_script_has_made`.

**Cost.** The graph does not show whether `roll` has moved the labels too. So any `roll` of a store that is newer than the process may need `bw.open_dataset`.
