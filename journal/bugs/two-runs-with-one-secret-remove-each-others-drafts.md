# Two runs with one secret removed each other's drafts for ever

Group: output. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A job's directory and a copy of it were resumed together. So it was with nodes whose `--ledger` was not the same directory. Both runs said that they were done, and neither ended.

**Cause.** They share the staging area, but not the ledger. Each writer fenced the other's attempt, and a writer that is fenced tries again.

**Fix.** A writer that is fenced five times while it has the role fails, and names the cause. A stalled launcher of its own run fences it only once.

**Test.** `test_resuming_scripts.py::test_a_writer_whose_draft_is_removed_at_every_try_gives_up`

**Cost.** The second holder of that run waits 32 s before it tries.

**Review.** The test fails without the fix. A stalled writer that a later start or run had fenced once was not stopped by this limit.
