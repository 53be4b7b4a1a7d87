# A search in a `while` loop was taken for a wait

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A callback counted its days by `while os.path.exists(f"day_{days + 1}")`. A day was added. The resume used both values, with status 0.

**Cause.** No look counted in a line that began with `while`.

**Fix.** It counts if the loop's body assigns to a variable that the test passes to a call.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Cost.** A worker parses each file of the analyst's from which a look is made.
