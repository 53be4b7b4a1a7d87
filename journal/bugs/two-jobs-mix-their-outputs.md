# Two jobs at once left some outputs of each, and both exited with 0

Group: output. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes of output, by running one census between the two publications of another.

**How it showed.** The catalog was of one census, and the labels of the other. It needs no fault: three that start together left a mixture in one of eight tries.

**Cause.** Nothing keeps the renames of two jobs apart, and no job looked at its outputs afterwards.

**Fix.** After its last rename, a writer that finds only some of its outputs fails, and names the resume. The last job to rename always sees a mixture. The renames are still not kept apart, since a paused writer would hold a lock for ever.

**Test.** `test_publishing.py::test_a_job_fails_if_another_has_replaced_some_of_its_outputs_between_its_renames`

**Cost.** One more look at each file, if a job has several outputs. The mixture stays until that resume, and the job that ended first still has status 0.
