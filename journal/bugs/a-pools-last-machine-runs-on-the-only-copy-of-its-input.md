# A pool's last machine runs rounds on the only copy of input that is not re-readable

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The second reading of a checker that had been changed to allow it.

**How it showed.** If a pool of two lost a machine before such input was saved, the other went on with one copy, against promise 29. Its death would have lost the input.

**Cause.** It was the fix for two pauses whose advice no pool's client could follow: [one during the loading](a-lone-survivor-runs-on-input-with-no-second-copy.md), and [one before it](a-pool-waits-for-a-machine-that-died-before-the-job.md).

**Fix.** The exception is deleted, from the protocol and from the checker. The client now gives advice that suits a pool: add a machine, or cancel the job and send it again. A job that is sent to a pool of one machine is like one with `--machines 1`.

**Test.** `test_pool_survivor.py`.

**Cost.** Such a job holds the pool until somebody does one of the two.
