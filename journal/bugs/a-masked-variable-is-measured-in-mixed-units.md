# The census measured a masked variable whose files had different units

Group: library. Kind: wrong answer. Rank: 5. State: fixed.

**Found by.** An independent check of [the fix for slices](a-slice-measures-a-variable-in-mixed-units.md), which did not make it. It broke promise 87.

**How it showed.** One file had `sst` in degC, and the next in K. After `.where(mask)` or `.astype()` on their Dataset, `sst_mean` was 20 and then 293, as xarray's own values are.

**Cause.** The files' units were compared only for a variable that merely selected their cells, since a computation may be the conversion.

**Fix.** [They are always compared](../means-and-units.md#units). A script that has converted the values states their unit, as in `measure={"sst": "degC"}`.

**Test.** `test_lining_up_labels.py::test_nor_does_a_dataset_that_was_masked_or_renamed`.
