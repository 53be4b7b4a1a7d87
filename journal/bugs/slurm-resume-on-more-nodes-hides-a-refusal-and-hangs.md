# A resume under Slurm on more nodes hid a refusal, and waited for ever

Group: scripts. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** Both earlier machines refused a changed job. The new one had nothing to compare, and waited. Slurm's output said only "paused", until the time limit.

**Cause.** `blockwork slurm` waited for every step while the ledger had no outcome.

**Fix.** If the job is paused, all holders of its missing blocks have exited, and one of them was refused, the command relays that refusal and ends with status 2.

**Test.** `test_slurm.py::test_a_resume_on_more_nodes_shows_why_the_earlier_ones_were_refused`

**Review.** A reviewer ran the first case again, and it now ends with the refusal. The test fails without the fix.

**Cost.** None. The job has one more store afterwards, so later resumes need as many nodes.
