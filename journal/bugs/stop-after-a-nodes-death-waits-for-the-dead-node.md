# After a signal, `blockwork slurm` waited for a dead node

Group: scripts. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The others had saved and left, but it named no resume until Slurm had marked the node down.

**Cause.** Without an outcome every step was awaited, and a stop had no deadline.

**Fix.** It stops once the living members have exited, or after 19 s.

**Test.** `test_slurm.py::test_a_stop_does_not_wait_for_a_node_that_slurm_takes_for_alive`

**Cost.** A job that is still writing its output 19 s after the signal is stopped too, and its resume finishes that.
