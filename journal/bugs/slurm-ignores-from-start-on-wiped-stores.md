# Under Slurm, `--from-start` was ignored on nodes whose disks had been wiped

Group: scripts. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The job paused for the lost replicas, and held its allocation.

**Cause.** It was left to the nodes, and one without a `job.json` did not count as resumed.

**Fix.** `blockwork slurm` tells every node which start it wants. The first to pass its checks changes the ledger, whatever its store holds.

**Test.** `test_slurm.py::test_nodes_whose_disks_were_wiped_start_again_or_say_that_the_result_is_gone`

**Cost.** None.
