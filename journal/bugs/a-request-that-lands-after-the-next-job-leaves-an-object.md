# A request that a bucket carries out long after its job leaves an object for good

Group: output. Kind: broken promise. Rank: 5. State: open.

**Found by.** What [an earlier fix](a-piece-in-flight-is-left-in-a-bucket.md) left, tried with a proxy that holds a request back. It breaks promise 81.

**How it showed.** A staged piece was stored only after another job had replaced the output. No later job removed it. It takes up room, and every output is right.
By reading, so does one that is stored in the same second as the output, and a range of a CSV that a dead writer's request completes on a server that revives an aborted upload.

**Cause.** The next job knows only the staging area that the present output names, and empties it only of pieces that are newer than that output.

**Why it is not fixed.** A write cannot depend on another key. And nothing in a bucket tells such an object from one of a paused job, whose ledger may lie anywhere. To remove those would lose commits.

**To avoid it.** Delete the prefixes `.blockwork-*-staged/` when no job is paused, or let a lifecycle rule do so.

**Test.** `test_late_requests.py::test_a_piece_that_lands_after_its_output_was_replaced_is_removed`, which is expected to fail.
