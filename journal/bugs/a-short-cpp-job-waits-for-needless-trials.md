# A C++ job of half a second took over ten

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the trials that each launch makes](a-sample-refuses-a-job-that-is-not-deterministic.md), which brought it.

**How it showed.** A job with one step of 0.5 s on eight local machines took 10.6 s. The answer was right.

**Cause.** The launcher waited for the trials of every machine's sample, one after another, although a resume uses only three of each step.

**Fix.** Only those three are tried, side by side. That job now takes 2.2 s.

**Test.** `test_identity.py::test_only_the_samples_that_a_resume_would_try_are_tried`

**Cost.** Up to three trials run at once beside the job. A short job still ends up to three times the length of its last step late, and at most 10 s.
