# `cancel()` cancels another client's job

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Listing the exceptions to the promises.

**How it showed.** `pool.cancel()` cancelled whichever job was running. So did the command that a waiting client prints, even after the job that it named had ended.

**Cause.** Neither said which job it meant.

**Fix.** `pool.cancel()` takes this process's own calls, or else a job whose client has died. A client shows that it lives by a lock on its request. Any other job needs its number, which the printed command now has.
By the same lock, a machine removes a dead client's request once the job has ended, since it may hold a signed URL; and the result of a suspended client is not removed with the old jobs.

**Test.** The first two tests of `test_pool_clients.py`.

**Cost.** None.
