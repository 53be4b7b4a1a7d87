# A resume mixed two versions of a module that only a callback imports

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Such a module was edited, and the resume ran both versions.

**Cause.** Only modules that were loaded at the launch counted.

**Fix.** The sources behind each import statement are hashed without importing them. Workers also note every module that they load, as one of the job's dependencies.

**Test.** `test_resuming_after_changes.py::test_a_change_to_the_fingerprint_is_refused_whatever_the_user_says`, `test_resuming_after_changes.py::test_what_the_digest_cannot_see_into_keeps_a_job_open`, `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer kept the bytecode elsewhere, and [the edit was missed](a-module-is-missed-if-its-bytecode-is-elsewhere.md). So was one to [a module that only a library calls](resume-misses-a-module-that-only-a-library-calls.md). Both are fixed.

**Cost.** None.
