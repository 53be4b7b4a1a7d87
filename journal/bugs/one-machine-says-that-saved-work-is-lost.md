# After SIGTERM, a job on one machine said that work was lost which it had saved

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the mends for progress, by reading.

**How it showed.** "round 7 is saved, and the work up to round 3 will be done again".

**Cause.** [An earlier fix](sigterm-sets-a-job-back-and-says-that-it-saved.md) compared the round reached with `committed_round`, which is empty for a commit with one replica.

**Fix.** It is compared with the commit from which a resume would go on.

**Test.** `test_child_processes.py::test_one_machine_that_has_caught_up_after_sigterm_says_that_it_has_saved`

**Review.** A reviewer read it, and ran its test.

**Cost.** None.
