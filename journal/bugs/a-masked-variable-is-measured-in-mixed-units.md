# The census measures a masked variable whose files have different units

Group: library. Kind: wrong answer. Rank: 5. State: open.

**Found by.** An independent check of [the fix for slices](a-slice-measures-a-variable-in-mixed-units.md), which did not make it. It breaks promise 87.

**How it showed.** One file had `sst` in degC, and the next in K. After `.where(mask)` or `.astype()` on their Dataset, `sst_mean` was 20 and then 293, as xarray's own values are.

**Cause.** The files' units are compared only for a variable that merely selects their cells.

**Why it is not fixed.** A computation may be the conversion, so to compare them always would refuse the scripts that have done the right thing. Telling those apart has not been tried.

**To avoid it.** Convert the files to one unit, or give the census their paths, which it compares.

**Test.** `test_lining_up_labels.py::test_nor_does_a_dataset_that_was_masked`, which is expected to fail.
