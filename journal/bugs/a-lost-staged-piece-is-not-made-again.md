# A piece of output that a file server or an object store has lost is not made again

Group: commits. Kind: lost data. Rank: 2. State: open.

**Found by.** A developer of the fixes for commits.

**How it showed.** A committed piece was deleted from a staging area on a network file system. The job ended with status 1, and asked for
`--from-start`. No output was wrong.

**Cause.** Such a piece has no other copy, and its loss is found by the launcher, often after the job's outcome, when no node runs. The same follows
if both holders of the result are machines that joined late and do not see the folder.

**Attempts.** Pieces are now staged only where they outlast every machine of the job. Starting the job again by itself has not been tried.

**To avoid it.** Leave the folder whose name begins with `.blockwork-` alone, and give every machine that joins a job the same mount.

**Test.** `test_output.py::test_a_staged_piece_that_is_lost_is_made_again`

**Cost.** None.
