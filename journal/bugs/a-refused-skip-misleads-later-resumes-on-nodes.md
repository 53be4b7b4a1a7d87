# On separate machines, a launch that had been refused misled later resumes

Group: scripts. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that finds a job by its identity there](nodes-give-a-skipped-jobs-result-to-the-next.md).

**How it showed.** A script skipped its unfinished first job, and was rightly refused. It was then resumed, finished that job, and was killed in the second. Each resume that skipped the first job was now refused, with status 2.

**Cause.** The refused launch had noted the second job's identity in the first job's folder, and that note was found first.

**Fix.** A note counts for a finished job only if the saved result has that identity.

**Test.** `test_between_jobs.py::test_so_it_may_although_it_was_once_refused_for_skipping_it_unfinished`

**Review.** A reviewer read the fix, and found no fault. No other trigger was tried.

**Cost.** A resume reads a finished job's saved result once more.
