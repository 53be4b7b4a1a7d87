# A callback's temporary file hid a change to the numbered input beside it

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of [the bound on the notes](notes-grow-with-each-temporary-file.md), which brought it.

**How it showed.** A callback made a temporary file in the folder `years`, and looked whether `years/2020` was there. That was added after a stop. The resume gave 10 with status 0, where the old input gives 0 and the new 11. A listing of the folder was passed too.

**Cause.** Every temporary name was noted as the written series `#`. That is also the series of all names that are only a number, so those counted as the job's own output.

**Fix.** The series of temporary names is `<temporary>`.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer tried other names that fall into one series. [The folders `L2` and `L3` did](a-numbered-folder-of-input-is-taken-for-output.md), which is fixed.

**Cost.** None.
