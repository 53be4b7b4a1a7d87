# A requeued batch script fails at the first of two finished appends

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** A batch script had two calls of `census --append`, and Slurm requeued it after both. The first call then exited with 2, since the catalog was past its files. Nothing was lost.

**Cause.** A finished call is run again to compare its fingerprint, since a script may skip calls that have the same words. An append plans from the catalog as it is now.

**Attempts.** We considered ending a finished call with 0 without running it. But `test_a_call_that_a_requeued_script_skips_does_not_take_the_next_ones_place` has two calls with the same words and other input, of which the second would then never run.

**Fix.** A job keeps what it planned from, and an output that appends have extended still counts as its own: see [finished appends](../finished-appends.md).

**Cost.** One more durable write for each append, and on separate machines up to two reads of the ledger for each job that is still to come.

**Test.** `test_requeued_scripts.py::test_two_finished_appends_pass`.
