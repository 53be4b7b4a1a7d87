# Several machines refuse a job that began on one, if its input is on a local disk

Group: identity. Kind: broken promise. Rank: 3. State: open.

**Found by.** Building the lasting copy. It breaks promise 34.

**How it showed.** A census made a lasting copy on one node, which was then lost. Its two successors saw the same file, but were told that the ledger belongs to another job.

**Cause.** Several machines know a file that may not be shared by its contents, and one machine does not. So their fingerprints differ.

**To avoid it.** Begin the job on several machines, or go on with one.

**Test.** `test_known_issues.py::test_several_machines_go_on_with_a_job_that_began_on_one`, which is expected to fail.
