# After a killed append, a store in a bucket is refused if xarray has opened it

Group: input. Kind: broken promise. Rank: 5. State: open.

**Found by.** An independent check of outputs left it as a lead. It breaks promise 223.

**How it showed.** The writer of `compute(append_dim=)` was killed after it had switched an array's metadata, and before the root's. `bw.open` and xarray then read the earlier record.
But `bw.compute(xr.open_zarr(url))` said that the array "was replaced after xarray had opened it", and opening it again did not help. Nothing was wrong or lost.

**Cause.** By reading, xarray goes by the root's consolidated metadata, and Blockwork compares that with the array's own.

**What was tried.** Nothing. That comparison is what notices a store which has really been replaced.

**To avoid it.** Run the append again, which ends the refusal, or use `bw.open`.

**Test.** `test_disturbed_appends.py::test_compute_goes_on_after_a_death_between_an_arrays_metadata_and_the_root`, one case of which is expected to fail.
