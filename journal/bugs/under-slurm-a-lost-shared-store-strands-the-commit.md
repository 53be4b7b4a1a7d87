# Under Slurm, a result's only holder that is resumed without its store strands the commit

Group: commits. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for a program's lost result](a-lost-result-strands-the-commit-of-a-program.md). It breaks promises 10 and 61.

**How it showed.** One of two machines finished a job alone, and its store in the job's directory was lost before it had delivered the result. The other store had the last commit, but the resume failed at once: "its result is no longer in a store here".

**Cause.** `blockwork slurm` ends with the step of the result's holder, long before the others would give the result up. With `--store`, a resume can [leave that node out](slurm-ends-a-resume-before-it-gives-up-a-result.md). Without it, the numbered machine is always started.

**Fix.** On a resume under Slurm, the only holder of an unpublished result does not fail if its store lacks that result. It stops showing itself as a holder, and does as the other machines do: after 20 s they give the result up, and all go on from the last commit.
Any other failure, such as a full disk under the output, still ends the call and keeps the result. So does a result that was published, has two holders, or has no commit behind it.

**Test.** `test_slurm.py::test_so_does_one_whose_holder_has_lost_its_store_in_the_jobs_directory`

**Review.** A reviewer read the change, and ran its test four times on a busy host. It passed each time. No other trigger was tried.

**Cost.** If the store was only out of sight, the work since the last commit is done again. If no store has that commit, the job pauses and names the blocks, where it failed at once before.
