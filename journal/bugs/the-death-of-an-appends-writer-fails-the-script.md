# If the writer of `compute(append_dim=)` dies just after it has published, the script fails

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Pausing one of two machines at random points of a loop of appends, in 2 of 24 trials. It breaks promises 51 and 78.

**How it showed.** The writer was paused or killed after it had replaced the record, and before the ledger said so. The other holder exited with 2, since the record "changed while it was being read". Nothing was wrong or lost.

**Cause.** Each writer compares the job's input before it publishes, and the old record is an append's input.

**Fix.** An append's writer notes beside the ledger that this result has passed that comparison. A successor that finds the input changed goes on if that note is there. The editions still keep it from replacing another job's output.

**Cost.** On separate machines, one more small write for each append. It is not synced. If it is lost, the job fails as before, and can be resumed.

**Test.** `test_dying_appenders.py::test_the_other_holder_goes_on`.
