# Two appends of the same days both succeed, and one is lost

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** An independent check of the faults that the documents admitted.

**How it showed.** An append of a preliminary file was paused, and one of the final file ended with 0. The first then replaced its rows, and ended with 0 too. Two first calls of `compute(append_dim=)` did the same, and so did an append under `blockwork node` that merely came later.

**Cause.** An output with an equal note counted as the job's own, and the note said nothing of the input.

**Fix.** A job knows its own output by [the log of editions](../editions.md). A census also notes a digest of its input, and plans to repeat the last append only if that is equal.

**Cost.** The note's format gains the digest. One of two colliding appends fails, and must be run again.

**Test.** `test_rival_jobs.py::test_the_same_days_with_other_currents_are_another_jobs`, `test_calls_of_the_library_with_other_values`, `test_a_node_does_not_take_other_currents_for_the_last_append`
