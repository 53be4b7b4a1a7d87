# A resume missed a package's new table, or an edit to an installed file

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A package was installed again under its old number with another file of coefficients; or one of its files was edited where it lay. The resume used both values, with status 0.

**Cause.** Only the hashes that pip had recorded for `.py` and `.so` files counted, and never the files themselves.

**Fix.** All recorded files count. A resume is also refused if one has been written since the earlier launch, and is not what pip installed.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer undid an edit, moved an older file into place, and repeated a patch. [All three went wrong](an-edit-to-a-package-is-judged-by-its-time.md), which is fixed.

**Cost.** A resume asks for the time of every file of the loaded packages: 0.1 s for 61 packages on a local disk.
