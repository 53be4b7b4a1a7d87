# A staged piece that the store takes after the last clean-up stays in the bucket

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** What was left by [the fix for a machine that wakes](a-machine-that-wakes-leaves-staged-pieces.md). It breaks promise 81.

**How it showed.** A machine woke after the job had ended, and one of its pieces stayed under `.blockwork-...-staged/`, in one of four runs. So does a piece whose request timed out, and that the store carries out after the end. The output is right, and all machines exit with 0.

**Cause.** Pieces are found by listing them, and a write that is still on its way is not listed. That is the likely cause for the machine that woke too: its launcher kills its node, and lists the pieces without waiting for the workers.

**Attempts.** No fix is possible for a write that lands after every process has ended: until then the job cannot tell it from one that was dropped, and a write cannot depend on another key.
For the machine that wakes, a wait of 2 s before its node is ended was built, and taken out. With a proxy that held one write back, the piece stayed in three of three runs: all machines had exited with 0 before the store took it.
Those runs did not show whether the wait helps a machine that wakes. Any wait would only narrow the race, since a store may take longer.

**Fix.** An output's metadata names the staging area of the job that published it. The next job that writes the output empties that area, if it holds only pieces that are newer than the output. Anything older shows that the job has not cleaned up, and may be resumed.
Other areas are never touched, since nothing tells the pieces of a paused job from those of one that has ended.

**What remains is no bug.** The piece takes up space until that next job. It stays for good if it is stored in the same second as the output, or after the output has been replaced.

**Test.** `test_outputs_in_buckets.py::test_the_next_job_removes_a_piece_that_the_store_took_after_the_end`

**Cost.** Two requests by each machine as a job starts.
