# A library that was built or installed again refused a resume

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes of [the third search](../reviews/third-search-of-identity.md).

**How it showed.** An unchanged job needed `--unchanged` if its script compiled with cffi or `cc -g` in a temporary folder. So it did if a callback had loaded a library of over 1 MB, and that was copied back, or only given another hard link, as by a new environment of conda.

**Cause.** [The fix for search paths](resume-misses-another-version-on-the-search-path.md) brought both. The linker's hash covers the folder of the build, and a large file counted by its times.

**Fix.** A library of up to 1 MB that the script loads counts by the parts that are loaded. A library or a program that a worker notes counts by its contents, up to 1 GB.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer resumed a job whose callbacks run a program of several MB, which went on. The hashing of small libraries was only read.

**Cost.** Each worker reads such files once. A larger library that the script compiles anew must still have the same hash from the linker.
