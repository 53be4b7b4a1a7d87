# A pool's job waits for ever for a machine that had died before it

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** One of two idle machines was killed, and a second later a job was sent whose input was not re-readable. It was still paused after 50 s, in two runs of two.

**Cause.** The job was told of two machines, and does not load what it could not save twice.

**Fix.** After 10 s its client says why the job waits, and that a machine can be added, or the job be sent again.
At first its client cancelled it and sent it again. A second check showed that this still hung if the client had died, if only the machine's program had, or if the machines had been replaced meanwhile. Then it began alone after 10 s, which [broke promise 29](a-pools-last-machine-runs-on-the-only-copy-of-its-input.md). Both mechanisms are gone.

**Test.** `test_pool_survivor.py::test_a_job_that_counted_on_a_machine_which_had_died_unnoticed_can_be_sent_again`.

**Cost.** The job needs a person.
