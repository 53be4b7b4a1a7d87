# Several machines refuse a job that began on one, if its input is on a local disk

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Building the lasting copy. It breaks promise 34.

**How it showed.** A census made a lasting copy on one node, which was then lost. Its two successors saw the same file, but were told that the ledger belongs to another job.

**Cause.** Several machines know a file that may not be shared by its contents, and one machine does not. So their fingerprints differ.

**Fix.** `blockwork node` reads in the record whether the job began on one machine or on several, and its program knows the input as those did. A copy of the file on another disk is still refused, since nobody has hashed the first one.
Machines with `--peers` do not read the ledger before they start, so go on from one machine without that option.

**Test.** `test_lasting.py::test_several_machines_go_on_with_a_job_that_began_on_one`.

**Cost.** One more reading of the ledger for each `blockwork node` without `--peers`.
