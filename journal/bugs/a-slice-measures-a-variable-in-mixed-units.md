# The census of a slice measured a variable whose files had different units

Group: library. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** An independent check of the census. It broke promises 87 and 94, and the last release has it too.

**How it showed.** With one file in degC and the next in K, a slice of their Dataset gave `sst_mean` of 20 and then 293. The paths were refused.

**Cause.** The files' units were compared only for the velocities.

**Fix.** They are also compared for each measured variable that only selects cells of its files. One that the script has computed [was still taken as it is](a-masked-variable-is-measured-in-mixed-units.md).

**Review.** An independent check found that a slice within one of the files was refused too. Now only the files count from which it takes cells.

**Test.** `test_lining_up_labels.py::test_a_slice_does_not_measure_files_in_different_units`.
