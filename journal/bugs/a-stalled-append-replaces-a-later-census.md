# An append that stalls in its rename replaces a later census

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** An independent check of the faults that the documents admitted.

**How it showed.** The rename was held up for 6 s, while a census without `--append` wrote the same catalog. Both ended with 0, and that catalog was gone.

**Cause.** Only appends withdrew the drafts of their rivals. And whatever a rename displaced was deleted if its seal was intact.

**Fix.** Every writer in a folder marks its attempt and withdraws its rivals. Only the version that it has checked is deleted.

**Test.** `test_rival_jobs.py::test_a_job_that_is_stopped_at_each_step_of_publishing_while_another_runs`

**Cost.** Each output lists its folder a few more times.

**Review.** The first fix gave the mark another name, so the writers of 66255f74 were not withdrawn. It begins as theirs does again.
