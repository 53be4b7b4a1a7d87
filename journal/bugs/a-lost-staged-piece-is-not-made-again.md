# A piece of output that a file server or an object store had lost was not made again

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A developer of the fixes for commits.

**How it showed.** A committed piece was deleted from a staging area on a network file system. The job ended with status 1, and asked for
`--from-start`. No output was wrong.

**Cause.** Such a piece has no other copy, and its loss is found by the launcher, often after the job's outcome, when no node runs.

**Fix.** A holder that misses a piece says so in the publisher's chain of registers, and leaves the role to the other, which may still see it. If that misses one too, or has not tried within 20 s, the result is declared void
in the same chain, so it can no longer be published. Every launcher reads that, takes the outcome out of the record unless another has, and starts its node again. The job begins from its input.

A result that has been published is never void. A job whose input is not re-readable still fails, names the piece and keeps all else, since a second load could give other values. So does one that loses a piece again in the same launch.

**Test.** In `test_output.py`, `test_a_staged_piece_that_is_lost_is_made_again` and `test_every_machine_takes_part_in_making_a_damaged_piece_again`; `test_output_in_buckets.py::test_a_piece_that_the_store_has_lost_is_made_again`; and `LostPiece` in `publisher_test.cpp`.
The three tests that expect a failure for a missing piece now have input that is not re-readable.

**Review.** A reviewer deleted a piece in eight jobs on two to four machines, whose callbacks give other values each time. Up to three kills, pauses or cuts followed, from the end of the first run or the start of the second.
Every machine ended with 0, the output was of one run, and nothing was left over. A script of several jobs was not tried.

**Cost.** The whole job is computed again, also if the piece was only out of both holders' sight. The publisher's entries have one more field.
