# A requeued batch script that skipped its finished calls was refused

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** The interrupted call was given the directory of an earlier call with the same words.

**Cause.** A requeued call took the first directory with its words, and never the next.

**Fix.** If that one had succeeded and the nodes refuse it, the call goes on to the next. Two calls with the same words and the same fingerprint still cannot be told apart, as in any resume.

**Test.** `test_slurm.py::test_a_call_that_a_requeued_script_skips_does_not_take_the_next_ones_place`

**Cost.** The steps are started once for each directory that is passed over.
