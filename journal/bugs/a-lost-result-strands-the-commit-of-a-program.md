# Under `--jobs-dir` or Slurm, a result that was lost with its only holder still stranded the commit

Group: commits. Kind: lost data. Rank: 3. State: fixed.

**Found by.** What was left by [the fix for a single job](a-lost-result-strands-a-whole-commit.md).

**How it showed.** One of two machines finished a job alone, and was lost with its disk before it had delivered the result. The other had every block of the last commit, but its resume waited for the holder for ever. `--from-start` would drop the commit.

**Cause.** The machines of a program of several jobs never gave a result up. That was not safe while `result.draft` did not say of which epoch it was: a holder that was only stalled could have put its void result in the place of the published one.

**Fix.** A draft has the epoch in its name, and a launcher confirms only that of the epoch which the ledger says is published. A holder that has saved a void draft no longer takes that for a publication.
So a resume gives the result up as it does for a single job. A machine that is not resumed still waits for the holder, and says after 20 s how to go on without it.

**Test.** `test_node.py::test_a_result_that_is_lost_with_its_only_holder_is_computed_again_from_the_commit[jobs-dir]`, and `test_several_jobs.py::test_a_holder_that_wakes_after_its_result_was_given_up_goes_on_with_the_published_one`, whose result is random.

**Review.** A reviewer ran it on a real Slurm, where it had no effect. That is [fixed for a node that is left out](slurm-ends-a-resume-before-it-gives-up-a-result.md), and [for a store in the job's directory](under-slurm-a-lost-shared-store-strands-the-commit.md).
A holder that died after its publication [left the others waiting](an-unconfirmed-draft-stops-a-program-for-ever.md), which is fixed.
A machine whose store was wiped gave the result up too, with and without `--jobs-dir`, and paused. When the holder came back, the job went on from its copy of the commit, and gave the right answer.

**Cost.** As for a single job. A void draft stays in the program's directory.
