# A pool's job waits for ever for a machine that had died before it

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** One of two idle machines was killed, and a second later a job was sent whose input was not re-readable. It was still paused after 50 s, in two runs of two.

**Cause.** The job was told of two machines, and does not load what it could not save twice.

**Fix.** A pool's job begins alone once no machine has arrived for 10 s, as a pool of one does at once.
At first its client cancelled it and sent it again. A second check showed that this still hung if the client had died, if only the machine's program had, or if the machines had been replaced meanwhile. That mechanism is gone.

**Test.** `Joining.APoolsJobBeginsAloneIfItsSecondMachineDoesNotCome`, and `test_pool_clients.py::test_a_job_does_not_wait_for_a_machine_that_had_died_unnoticed_before_it`.

**Cost.** If a second machine is only over 10 s late, the job has one copy until it comes.
