# A resume puts an old catalog over a newer one

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** An independent check of recorded histories.

**How it showed.** One census ended, and a second replaced its catalog. A resume of the first, or one of its machines that was started again, put 55 lines in place of 149, with status 0.

**Cause.** Only a job that a later one of its script might follow looked for another job's file. All others took it for their own that was gone.

**Fix.** A job that is published replaces only its own drafts, which it knows from [the log of editions](../editions.md).

**Test.** `test_rival_jobs.py::test_a_job_that_is_stopped_at_each_step_of_publishing_while_another_runs`, `test_a_resume_keeps_a_later_catalog_in_a_bucket`; `RivalJobs.NoneReplacesAnEditionThatCameAfterItBegan`

**Cost.** A second holder with a disk of its own, on which an older output lies, now refuses to write its copy until that is moved away.
