# A refused resume on more nodes raised for good the count that a resume needs

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A job on two nodes of Slurm was stopped. A resume on three was refused. From then on a resume on two was refused as well: "this job has 3 stores".

**Cause.** The count was that of the last call's nodes, whether or not they had taken part.

**Fix.** Only stores up to the last one that has served a run of one of the program's jobs are counted.

**Test.** `test_slurm.py::test_a_refused_resume_on_more_nodes_does_not_raise_the_count_that_is_needed`

**Review.** A reviewer read the fix, and found no fault. No other trigger was tried.

**Cost.** None.
