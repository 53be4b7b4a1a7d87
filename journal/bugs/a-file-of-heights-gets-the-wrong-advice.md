# A file that has only a height got the wrong advice

Group: input. Kind: wrong message. Rank: 4. State: fixed.

**Found by.** An independent check.

**How it showed.** The refusal offered its height as `--u` or `--v`.

**Cause.** The message knew only of velocities.

**Fix.** It names `--ssh` too.

**Test.** `test_census_named_maps.py::test_a_file_that_has_only_a_height_is_told_of_ssh`
