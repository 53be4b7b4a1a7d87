# A resume confuses two arrays that have one name

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of Python's calls. It breaks promise 92.

**How it showed.** A resumed loop that skipped its first turn gave that turn's result to the second. In one script the turns read the same variable from two groups of a NetCDF file. In another they computed `a - b` and `b - a`, for two files with one name, size and time.

**Cause.** The fingerprint named an array by its variable, and by its file's name, size and time. The folder is left out, since each machine may have its own copy.

**Fix.** The group counts. Where a job has several such files, each also counts by its rank among their paths.

**Test.** `test_closed_calls.py::test_the_group_of_a_variable_counts`, and the test after it.

**Cost.** A job with such files takes its digest twice. Machines with their own copies of them must have folders that sort alike.
