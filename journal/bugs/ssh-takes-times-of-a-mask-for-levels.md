# With `--ssh`, the first snapshot of a changing mask was used for all

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A mask of sea ice gave a wrong catalog.

**Cause.** The first level was taken before the test for time.

**Fix.** The test comes first.

**Test.** `test_contradictions.py::test_a_mask_that_changes_with_time_is_refused_with_heights_too`

**Cost.** None.
