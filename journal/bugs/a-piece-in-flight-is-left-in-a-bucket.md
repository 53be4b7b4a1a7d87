# A staged piece that the store takes after the last clean-up stays in the bucket

Group: output. Kind: broken promise. Rank: 3. State: open.

**Found by.** What was left by [the fix for a machine that wakes](a-machine-that-wakes-leaves-staged-pieces.md). It breaks promise 81.

**How it showed.** A machine woke after the job had ended, and one of its pieces stayed under `.blockwork-...-staged/`, in one of four runs. So does a piece whose request timed out, and that the store carries out after the end. The output is right, and all machines exit with 0.

**Cause.** Pieces are found by listing them, and a write that is still on its way is not listed. That is the likely cause for the machine that woke too: its launcher kills its node, and lists the pieces without waiting for the workers.

**Attempts.** No fix is possible for a write that lands after every process has ended: until then the job cannot tell it from one that was dropped, and a write cannot depend on another key.
For the machine that wakes, a wait of 2 s before its node is ended was built, and taken out. With a proxy that held one write back, the piece stayed in three of three runs: all machines had exited with 0 before the store took it.
Those runs did not show whether the wait helps a machine that wakes. Any wait would only narrow the race, since a store may take longer.

**To avoid it.** Remove the `.blockwork-...-staged/` prefix beside the output once the job has ended well.

**Test.** `test_outputs_in_buckets.py::test_nor_is_a_piece_left_that_the_store_takes_after_its_sender_has_gone`, which is expected to fail.
