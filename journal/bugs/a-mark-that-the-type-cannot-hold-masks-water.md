# A missing value that the type cannot hold masked water

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of 05d6177e.

**How it showed.** Packed velocities had a sound `_FillValue`, and a `missing_value` of 1e20 from before the packing. On a real map of altimetry, 1,168 eddies became 1,164.

**Cause.** Every mark was cast to the stored type, where 1e20 becomes 0, and -1e10 becomes 7168.

**Fix.** Such a mark counts only if the variable has none that fits, as in packed ROMS output.

**Test.** `test_stated_settings.py::test_a_mark_that_the_type_cannot_hold_counts_only_if_there_is_no_other`, which also runs the reference.

**Cost.** None.
