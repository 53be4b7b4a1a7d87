# The resume of a finished job on wiped nodes never ended

Group: scripts. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Both holders of the result left it to the other.

**Cause.** A node without a `job.json` did not count as resumed, and so not as late.

**Fix.** `blockwork slurm` tells every node that the job is resumed. The holders then say that the result is gone, and how to compute it again.

**Test.** `test_slurm.py::test_nodes_whose_disks_were_wiped_start_again_or_say_that_the_result_is_gone`

**Cost.** None.
