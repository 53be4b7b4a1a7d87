# An unchanged job was refused for joblib's start time, or for the order of a set

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes of [the third search](../reviews/third-search-of-identity.md).

**How it showed.** The resume needed `--unchanged` if a callback used a function under `joblib.Memory`, a set of futures, a subclass of `logging.Formatter` that holds a time, or a package that reads `NCPUS`.
And in a callback, a class that held `os.open` or `os.stat` raised TypeError, since the worker's stand-in became a method.

**Cause.** [What decorators and futures hold](resume-misses-a-value-in-a-future-a-store-or-a-ufunc.md) counted whole, and in the order of the walk. [The list of variables](a-setting-is-missed-for-a-part-of-its-name.md) had become too narrow.

**Fix.** Start times are left out there as they are among variables, and so are loggers and progress bars of any class. The order does not count. The list has `NCPUS`, `NTHREADS` and `JOB_NAME`. The stand-ins do not bind.

**Test.** `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`

**Cost.** None.
