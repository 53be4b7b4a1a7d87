# A `bw.Job` that its own callbacks name is never freed

Group: library. Kind: lesser fault. Rank: 3. State: open.

**Found by.** Mending [the same leak in the library's calls](../fixed-costs.md).

**How it showed.** A callback used `job.grid`. After the job had run and gone out of scope, an array that the callback named was still in memory. Without `job.grid` it was freed.

**Cause.** Probably the cycle of references passes through the engine, where Python's collector cannot follow it.

**To avoid it.** Copy what callbacks need of the job into variables.

**Test.** `test_known_issues_in_python.py::test_a_job_that_its_callbacks_name_frees_its_input`, which is expected to fail.
