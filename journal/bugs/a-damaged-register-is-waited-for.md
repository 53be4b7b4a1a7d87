# A damaged register is taken for a ledger that does not answer

Group: progress. Kind: broken promise. Rank: 4. State: open.

**Found by.** An independent check of the operator's tools. It breaks promise 53.

**How it showed.** With one flipped bit in `ledger/registers/editions-*`, every resume said that the ledger does not answer, and waited for ever. So did `--from-start`. Nothing was lost.

**Cause.** A register whose checksum fails reads as no answer.

**To avoid it.** Restore that register, or remove it.

**Test.** `test_damaged_registers.py::test_a_damaged_register_is_named`, which is expected to fail.
