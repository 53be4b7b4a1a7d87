# A `bw.Job` that its own callbacks name is never freed

Group: library. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** Mending [the same leak in the library's calls](../fixed-costs.md).

**How it showed.** A callback used `job.grid`. After the job had run and gone out of scope, an array that the callback named was still in memory. Without `job.grid` it was freed.

**Cause.** The cycle of references passes through the engine, where Python's collector cannot follow it.

**Fix.** The job holds its callbacks, and the engine has only weak references to them.

**Test.** `test_freeing_jobs.py`.

**Cost.** One more call of a Python function for each callback.
