# A script that had started a cluster of Dask could not be resumed

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix for exported variables](resume-misses-what-a-script-has-cached-or-exported.md), which brought it.

**How it showed.** A script prepared something with `distributed.Client()` before its job. The resume was refused for `__DASK_PARENT_PID`. Others were for `DASK_NUM_WORKERS` or `DASK_TEMPORARY_DIRECTORY`, which the script had set from its allocation, or for a new `CDSAPI_KEY`.

**Cause.** Every exported variable counted that does not describe the login, and Dask exports the id of the process.

**Fix.** An exported name does not count if it ends in `_PID`, `_NUM_WORKERS`, `_TEMPORARY_DIRECTORY` or `API_KEY`, or begins with `MALLOC_`. It still does if a callback reads it in Python. [Other names](a-cached-or-exported-fact-of-one-launch-refuses-a-resume.md) are still refused.

**Test.** `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`

**Cost.** A change to a variable of such a name is missed if only a program or compiled code reads it.
