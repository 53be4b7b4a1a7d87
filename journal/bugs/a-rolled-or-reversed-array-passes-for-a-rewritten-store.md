# A rolled or reversed array passes for a store that was rewritten in that order

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check, which crossed 27 formulas with four ways to replace a store.

**How it showed.** A script opened a Zarr store with xarray and took `u.roll(lon=2, roll_coords=True)`. The store was then written again in that order. `bw.compute` rolled the cells a second time under the right labels, with status 0.
A formula that was reversed by a slice and copied did the same. `bw.open_dataset` refused both.

**Cause.** The array's labels equalled the store's, which counts as a proof unless the graph permutes the cells. Only picks by a list of positions counted as that.

**Fix.** A slice that runs backwards counts too. So does a join of an array's slices, for an axis whose labels are not monotonic.

**Test.** `test_a_store_that_is_written_again_in_the_order_that_the_script_has_made`.

**Cost.** A new store whose labels are out of order may need `bw.open_dataset` for any `roll`. [A later fix covers every roll](a-roll-that-mends-a-seam-passes-for-a-rewritten-store.md).
