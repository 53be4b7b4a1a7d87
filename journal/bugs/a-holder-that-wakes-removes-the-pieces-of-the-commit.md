# A holder that had been given up on woke, and removed staged pieces that the commit covered

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of [the resume after a lost result](a-lost-result-strands-a-whole-commit.md), which brought it.

**How it showed.** The only holder of a result stalled. A resume on the other machine went back to the commit, finished, and died as it wrote the output. Then the holder woke.
The next resume failed, since a piece was missing, and advised `--from-start`. The input was not re-readable.

**Cause.** A holder that found the claim of a later epoch took its own run to be over, and removed every piece up to its own epoch. That was safe only while each such rerun began with the input.

**Fix.** A holder whose result was given up removes only its own attempt, and then looks at the job afresh. The pieces are left to the holders of the new result.

**Test.** `test_output.py::test_a_holder_that_was_given_up_on_leaves_the_pieces_of_the_commit_alone`

**Cost.** None.
