# A published output in stripes is not written again if its writer is resumed after the other machines

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** [An independent check of stripes](../reviews/sliding-and-stripes.md), with seed 810014. It breaks promises 71 and 79.

**How it showed.** An output was published and deleted, and all machines were resumed. The writer waited 20 s, and exited with 1: "a part of its output has not come". Nothing was lost.

**Cause.** Once an output is published, a holder of a stripe leaves 2 s after the last sign of a holder of the result. It cannot see that the file is gone from another machine, nor tell a writer that is yet to come from one that has left or is lost.

**Attempts.** The delay in that trial was Blockwork's own, and is gone. Under `--peers` the writer waited about 5 s for a greeting, which no peer gives for a job that is done. A machine whose copy of the record names it as a holder of the result now goes straight to the ledger.
A writer is still late if its command is given late, if its program is slow to reach the job, or if under `--peers` it died before it saw the outcome.
A longer wait alone would only have moved the race, and slowed down every resume of a finished job.

**Fix.** The holders are told. A holder of the result that is resumed after the end leaves a new random *farewell* beside the ledger once it has done. A holder of a stripe says where the output is, and then stays until each machine that has published it
has left a farewell which it has not seen in an earlier resume. It gives up after 20 s, as a writer does that waits for a stripe. So the machines may be resumed in any order within that time.

**Cost.** If a machine that published is not resumed, the holders of stripes exit after 20 s in place of 2. Among the jobs of one program they do not wait, since a lost machine would then delay each job.
A farewell from a resume of the writer alone is new to them too, so the next resume after that is as it was before.

**Test.** `test_stripes.py::test_it_is_written_again_by_a_holder_that_starts_after_the_others`, and the test after it.
