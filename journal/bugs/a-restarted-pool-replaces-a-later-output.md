# A pool that is started again replaces a later output

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** An independent check of sessions.

**How it showed.** A pool and its client were killed during a census, and a later census wrote the same path. A new pool in the old directory took the job up, and put 88,386 lines in place of 175. It did so in 3 of 3 runs, and not in a new directory.

**Cause.** The new machines judged the output as they found it, and nothing said what had been there when the job began.

**Fix.** The old job fails by [the log of editions](../editions.md). If it had not begun, and its client is gone, machines that come later do not start it.

**Cost.** A waiting job whose client is gone must be sent again after all machines were replaced.

**Test.** `test_rival_jobs.py::test_a_pool_that_is_started_again_keeps_a_later_catalog`
