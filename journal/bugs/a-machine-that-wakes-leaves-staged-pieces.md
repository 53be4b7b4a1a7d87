# A machine that woke after the job had ended left staged pieces in the bucket

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of promise 81, in a random trial.

**How it showed.** One of three machines was paused, and the others finished and cleaned up. When it woke, its worker stored one more piece before its node had heard of the end. All exited with 0, and the piece stayed. The output was right.

**Cause.** A bucket, unlike a folder, takes a piece although the staging area is gone, and only the holders of the result cleaned up.

**Fix.** A machine that was evicted ends its node once the job is published, and then removes the run's pieces from the bucket.
A write that is still on its way [can be left](a-piece-in-flight-is-left-in-a-bucket.md), as in one of two runs of the reviewer's case.

**Test.** `test_outputs_in_buckets.py::test_a_machine_that_wakes_after_the_end_removes_what_it_has_staged_since`

**Review.** Another reviewer ran that case twice more, and nothing was left. A write that the store took after the end did stay.

**Cost.** One listing for each output, on evicted machines only. If such a machine cannot reach the bucket, it exits only when that request has timed out.
