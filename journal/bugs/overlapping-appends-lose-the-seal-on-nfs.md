# Without extended attributes, an append removes the seal of the next

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** An append was slow after its rename, and the next one ran meanwhile. Every later append was refused as edited.

**Cause.** A writer removed all `.seal-` files but its own, as it listed them after its rename.

**Fix.** It lists them before it withdraws its rivals, so none of them can be a later output's.

**Test.** `test_rival_jobs.py::test_a_job_that_is_stopped_at_each_step_of_publishing_while_another_runs`
