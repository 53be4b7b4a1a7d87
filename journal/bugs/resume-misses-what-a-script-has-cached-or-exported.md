# A resume missed what the script had left in a cache or in the environment

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes of [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A function under `functools.cache` read a file, and the script called it before the callbacks did. Or the script put a setting into `os.environ`, for a program that a callback runs. After a change, the resume used both values, with status 0.

**Cause.** Workers inherit both, and neither counted. A callback that gets a cached result opens no file, and what a program reads of its environment is not seen.

**Fix.** Both are dependencies: the first 1,000 results of each such function of the analyst's that callbacks name, and each variable that differs from what the script inherited. Variables about the login, and paths into scratch or into a package, are passed over.
One that a later launch lacks is taken to be for work that it has skipped. [A package's own cache](resume-mixes-what-a-callback-looks-up.md) is still not seen.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer resumed 29 unchanged jobs with caches, from another directory and allocation: 24 went on, with datasets, connections, figures and pools among them. [Five were refused](a-cached-or-exported-fact-of-one-launch-refuses-a-resume.md).
So was [a script with a cluster of Dask](a-cluster-of-dask-in-the-script-refuses-a-resume.md), and [a variable of only one launch](resume-misses-a-variable-that-only-one-launch-exports.md) was missed. Two nodes of a first launch may differ in both.

**Cost.** Those results are hashed at each launch. If one differs by design, as a host name does, the resume needs `--unchanged`, or its name in `leave_out_of_fingerprint`.
