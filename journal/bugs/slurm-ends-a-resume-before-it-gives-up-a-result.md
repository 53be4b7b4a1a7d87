# Under Slurm, a resume without the result's only holder failed, though the commit was there

Group: commits. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for a program's lost result](a-lost-result-strands-the-commit-of-a-program.md), on a real Slurm.

**How it showed.** With `--store`, one of two nodes finished a job alone, and was lost before it had delivered the result. A resume on the other failed at once: "the job is done, but its result is on n0: resume it there".

**Cause.** `blockwork slurm` ended its machines as soon as it saw that none of them held the result, so they never gave that up.

**Fix.** It lets them go on if one of them was a member of the job, and the result is unpublished, has one holder, and has a commit behind it. On nodes that took no part, the resume fails as before, and leaves the result alone.

**Test.** `test_slurm.py::test_a_resume_without_the_only_holder_goes_on_from_the_commit`

**Cost.** If that holder was only left out of the allocation, the work since the last commit is done again. If the nodes lack some of its blocks, the job pauses, as on any resume with too few of them.
