# The census read a renamed variable whose files had different units

Group: library. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** An independent check of 05d6177e. It broke promise 87.

**How it showed.** One file had `sst` in degC, and the next in K. After `.rename(sst="heat")`, `heat_mean` was 20 and then 293, with status 0. The velocities had the same fault: after `.rename(u="uo", v="vo")`, a file in cm/s was read as if it were in m/s, like the first.

**Cause.** The files' units were looked up under the variable's name in the Dataset. No file had that name, and a file without the variable was passed over.

**Fix.** The units are [those of the stored variables](../means-and-units.md#units) beneath the lazy one, under their own names. Variables of different names are compared if the script has concatenated them.

**Test.** `test_lining_up_labels.py::test_nor_does_a_dataset_that_was_masked_or_renamed`, `test_and_if_the_files_have_other_names_for_the_variable` and `test_renamed_velocities_are_not_read_in_mixed_units_either`.
