# The last survivor of a script said in its next job that it was saving

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, who killed two of three machines in a script's first job.

**How it showed.** In the second job, status said `saving: true`, with one disk. `committed_round` did stay null.

**Cause.** A later job is given the count of machines that survived the one before. So it ran as a job of `--machines 1`, which keeps one replica to resume from.

**Fix.** Status and the terminal say that nothing is being saved, as for any job that is down to one machine.

The one replica is still written. It replaces no commit with two, and it keeps input that is not re-readable from being loaded twice. So such a job does not
[wait for a second store](job-that-starts-alone-does-not-save-its-input.md), which would let one death stop a script on two machines for good (promise 7). Its input then has one copy, where promise 29 asks for two: with one machine left, [no job can keep both promises](a-lone-survivor-runs-on-input-with-no-second-copy.md).

**Test.** `test_several_jobs.py::test_the_last_survivor_says_in_its_next_job_that_it_is_not_saving`

**Review.** A reviewer read it, and ran its test. A death just after the first job, and not within it, [still stopped the script](a-death-between-two-jobs-stops-a-script.md).

**Review.** A reviewer read the change, and saw its test fail without it.

**Cost.** None.
