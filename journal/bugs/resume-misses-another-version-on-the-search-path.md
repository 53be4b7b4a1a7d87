# A resume missed another version of a library or a program on the search path

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** `LD_LIBRARY_PATH` or `PATH` was changed, as by a cluster's `module load`, and the old version stayed where it was. The resume used both values, with status 0. So it did after a library was rebuilt that a callback loads by its bare name.

**Cause.** Both were known by their paths, and a library that is no longer loaded was taken to be for work that the launch had skipped. The loader's own opens pass no hook.

**Fix.** Such a library is compared with a new one of the same name, and a program with what `PATH` now finds. A worker notes each library that it loads.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer compiled a library at each launch, and installed one again. A changed one was refused, but [so were unchanged ones](an-unchanged-library-refuses-a-resume.md), which is fixed.

**Cost.** A library that the script builds in a new folder for each launch must come out the same, or the resume needs `--unchanged`.
