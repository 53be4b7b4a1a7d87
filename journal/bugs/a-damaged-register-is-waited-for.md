# A damaged register was taken for a ledger that does not answer

Group: progress. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of the operator's tools. It breaks promise 53.

**How it showed.** With one flipped bit in `ledger/registers/editions-*`, every resume said that the ledger does not answer, and waited for ever. So did `--from-start`. Nothing was lost.

**Cause.** A register whose checksum fails reads as no answer.

**Fix.** A ledger in a directory names the damaged file and the remedies, once it is asked for it a second time. At first it did so at once, and so also for unsynced registers that no job needs. The job still waits, since nothing else has that value, and goes on by itself once the file is restored.
In etcd, a read turns to another member, as before. A damaged object in a bucket is still not named.

**Cost.** None.

**Test.** `test_damaged_registers.py::test_a_damaged_register_is_named`.
