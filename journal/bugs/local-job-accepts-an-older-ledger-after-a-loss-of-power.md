# A job on local machines accepted an older ledger after a loss of power

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the mends for commits, by reading.

**How it showed.** A job had its ledger in a bucket, and had shown a commit. Its unsynced copy of the record was emptied, and the ledger was put back to before that commit. The resume went on without a word, and did the work again.

**Cause.** Only `blockwork node` [synced a copy of the record](restored-ledger-is-accepted-after-a-loss-of-power.md).

**Fix.** So does every launcher whose ledger lies outside the job's directory.

**Test.** `test_s3_ledger.py::test_an_older_ledger_is_refused_without_the_files_that_were_never_synced`

**Review.** A reviewer read it, and ran its test. Twelve local jobs with a ledger in a bucket ended well.

**Cost.** In such a job, one synced file for each commit that the launcher sees. The nodes do not wait for it.
