# A resume missed an edit to a module that only a library calls

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A group's module on `sys.path` registered an accessor with xarray, and was edited. The resume used both values, with status 0.

**Cause.** Modules that do not lie beside the script counted only as far as the callbacks' variables led into them.

**Fix.** Every module of the analyst's that is loaded at the launch is a dependency, by its name and its source.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer edited a module that no callback uses, and the resume asked for `--unchanged`. That breaks no promise: none allows another program, and the same edit beside the script has always made it another job.

**Cost.** An edit to such a module needs `--unchanged` even if no callback uses it. `leave_out_of_fingerprint` takes the name of its file.
