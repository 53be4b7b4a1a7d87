# Cancelling a pool's job leaves new labels beside the old catalog

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of the operator's tools. It broke promise 195.

**How it showed.** A census on a pool was cancelled after it had switched the first of two stores in a bucket. The second stayed as it was, or unsettled, and a pool's job cannot be resumed.

**Cause.** The pool ended every program of a cancelled job at once, and killed it after 2 s.

**Fix.** A writer keeps a mark in its store while it publishes several outputs, or one in a bucket. The pool does not signal a program that has that mark.

**Test.** `test_late_requests.py::test_a_job_that_is_cancelled_between_two_outputs_publishes_both`.

**Cost.** That machine takes the next job only when the store has answered, or its requests have timed out. The outputs may appear after the client has said that the job is cancelled.
