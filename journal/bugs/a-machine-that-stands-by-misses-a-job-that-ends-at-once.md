# A machine that stood by for room missed a job that ended at once

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** `test_a_machine_whose_disk_is_full_as_it_starts_ends_well`, which failed once on a busy host.

**How it showed.** A machine whose disk was full said that it would join when there was room. The others finished, and it exited with 2, as on the ledger of an earlier run (promise 71).

**Cause.** It first read the ledger half a second after it had said so, and the job had ended by then.

**Fix.** It reads the ledger before it says that it stands by.

**Test.** `test_disks.py::test_it_ends_well_though_the_job_ends_as_soon_as_it_stands_by`

**Cost.** One more read of the ledger by such a machine.

**Review.** A machine that gets no answer from the ledger until the job has ended still exits with 2, since it cannot tell that run from an earlier one.
The test failed once on busy cores, and fails so if etcd answers late. It now starts the full machine once etcd answers, and still fails without the fix.
