# A resume missed a change to a database that a callback opened by a URI

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of [an earlier fix](resume-misses-a-file-that-appears-or-is-mapped.md), by opening the database read-only.

**How it showed.** A callback used `sqlite3.connect("file:gain.db?mode=ro", uri=True)`. The database was changed, and the resume was not refused.

**Cause.** The whole URI was taken for a path.

**Fix.** Its path is noted.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer opened databases in memory, a temporary one, a new one, and one by `file://localhost`. Each job ran. No resume was tried.

**Cost.** None.
