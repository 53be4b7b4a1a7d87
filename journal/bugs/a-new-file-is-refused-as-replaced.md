# A file that the script has just written is refused as replaced

Group: input. Kind: lesser fault. Rank: 3. State: open.

**Found by.** [An independent check of the calls on xarray](../reviews/calls-on-xarray.md).

**How it showed.** A script wrote a file and opened it. It then assigned an equal time coordinate, or upsampled with `.resample().ffill()`. The next call said that the file "was replaced after xarray had opened it".

**Cause.** A file that is newer than the process is accepted only if what the array remembers of its coordinates agrees with the file. Both steps lose that evidence, unless the opened Dataset is still there.

**To avoid it.** Keep the opened Dataset in a variable.

**Test.** `test_known_issues_in_python.py::test_a_new_file_whose_times_are_assigned_again` and `test_a_new_file_that_is_only_upsampled`, which are expected to fail.
