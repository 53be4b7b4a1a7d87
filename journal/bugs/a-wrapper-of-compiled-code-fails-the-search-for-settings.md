# A script that called a wrapper of a compiled function could not run

Group: identity. Kind: crash. Rank: 2. State: fixed.

**Found by.** A reviewer, who gave 4,880 functions of installed packages to [the search for settings](resume-misses-a-setting-inside-a-package.md), which brought it.

**How it showed.** `job.run` raised a TypeError if the analyst's code called such a function as a statement. `scipy.linalg.qr_update` is one.

**Cause.** `inspect.getsource` follows `__wrapped__`, and raises that for compiled code.

**Fix.** Such a function is passed over, like any other that has no source.

**Test.** `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`

**Cost.** None.
