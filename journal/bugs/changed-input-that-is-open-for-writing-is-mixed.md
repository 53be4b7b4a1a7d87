# A resume mixed old and new cells of an array that was open for writing

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A memory map in NumPy's default mode, or a Zarr array that callbacks also assign to, changed unnoticed.

**Cause.** Whatever could be written was taken for output.

**Fix.** It is input unless callbacks only assign to it. Where they read and write different members of a group, or different rows that are chunks of their own, the part that is read counts.

**Test.** `test_fingerprint.py::test_an_array_that_is_open_for_writing_counts_unless_it_is_assigned_to`, `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer wrote results in seven ways that had worked, and all failed. [Five are mended](an-array-that-is-only-written-is-refused.md), and [so are the other two](a-map-that-a-helper-fills-is-taken-for-input.md).

**Cost.** Any other array that is both read and assigned to is refused before the job starts, since a replay would read what it had written. The message names the remedy.
