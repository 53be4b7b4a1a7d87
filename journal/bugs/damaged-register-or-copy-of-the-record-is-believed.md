# A damaged register in etcd, or a damaged copy of the record, was believed

Group: commits. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of durability, by reading.

**How it showed.** It was not seen in a job. A register says who has published a job, and `last-record` whether a run is over, so that its replicas
may go.

**Cause.** Unlike the record itself, neither had a checksum.

**Fix.** Both have one. A register that fails it counts as unanswered, and the next member is asked. A copy that fails it counts as absent.

**Test.** `Etcd.ADamagedRegisterIsNotBelieved`, and `Status.ACopyOfTheRecordWithAFlippedBitIsNotBelieved`, which uses a new function and so was not
run before the fix.

**Cost.** Both formats have changed.
