# A published output in stripes is not written again if its writer is resumed after the other machines

Group: output. Kind: broken promise. Rank: 3. State: open.

**Found by.** [An independent check of stripes](../reviews/sliding-and-stripes.md), with seed 810014. It breaks promises 71 and 79.

**How it showed.** An output was published and deleted, and all machines were resumed. The writer waited 20 s, and exited with 1: "a part of its output has not come". Nothing was lost.

**Cause.** Once an output is published, a holder of a stripe leaves 2 s after the last sign of a holder of the result. It cannot see that the file is gone from another machine, nor tell a writer that is yet to come from one that has left or is lost.

**Attempts.** The delay in that trial was Blockwork's own, and is gone. Under `--peers` the writer waited about 5 s for a greeting, which no peer gives for a job that is done. A machine whose copy of the record names it as a holder of the result now goes straight to the ledger.
A writer is still late if its command is given late, if its program is slow to reach the job, or if under `--peers` it died before it saw the outcome.
A longer wait was not built, since it would only move the race, and slow down every resume of a finished job. The holders need to be told that a writer is to come.

**To avoid it.** Resume the holders of the result first, and the other machines within 20 s.

**Test.** `test_stripes.py::test_it_is_written_again_by_a_holder_that_starts_after_the_others`, which is expected to fail.
