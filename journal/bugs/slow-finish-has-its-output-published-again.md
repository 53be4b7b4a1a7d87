# What a slow `finish` had added to an output was lost

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** With no fault, a `finish` of 15 s made the holders publish three times, the last time without `finish`.

**Cause.** The lease lapsed for want of progress, and a holder never ran `finish` twice.

**Fix.** The lease is renewed while `finish` runs, and `finish` follows every publication. `run()` returns only where the job was recorded as done.

**Test.** `test_publishing.py::test_a_slow_finish_keeps_its_role_and_is_not_published_again`, `Publishing.ASlowFinishKeepsItsRole`, `Planted.replace-a-slow-finish`, `Planted.publishing-again-without-finish`

**Review.** A reviewer killed the writer in `finish`, and froze its disk there. [Both](finish-that-adds-to-the-output-fails-the-job.md) [broke it](hung-disk-of-the-writer-stops-delivery.md), and were mended. Another took `run_unhurried` out of `run.cpp`, and the test of a whole job failed.

**Cost.** A `finish` that hangs in a live process is waited for.
