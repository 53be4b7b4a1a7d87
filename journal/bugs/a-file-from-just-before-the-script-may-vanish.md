# A file from the second before the script began could vanish unnoticed

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** As after `touch flag; python job.py`: a callback looked for the file or fell back on a default, and it was removed. The resume used both values, with status 0.

**Cause.** A file that the script has made need not be there at a resume, and those of the second before its start were taken for such.

**Fix.** That second is allowed only where the file's time is a whole second.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Cost.** None.
