# Notes in the ledger showed the states of blocks, and the hashes of passwords

Group: security. Kind: security. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search of security](../reviews/third-search-of-security.md). The fixes for [a report that cannot be examined](a-report-that-cannot-be-examined-stops-a-sound-job.md) and for [a finished job's notes](a-finished-jobs-notes-were-known-to-one-machine.md) brought it.

**How it showed.** A Python callback read a password from the environment. When the job was done, a register `noted-*` had its name and its unsalted SHA-256, against which guesses can be tried. After a C++ machine had been refused, `notes-*` had the bytes of a block's state.
That was seen in a directory, whose registers are private. An etcd or a bucket gets the same bytes, and may have other readers.

**Cause.** The notes were made for a private file, and went to the ledger as they were.

**Fix.** They are encrypted and authenticated under the job's secret. A report whose notes cannot be decrypted counts as one without notes. A finished job whose notes cannot be is refused.

**Test.** `test_the_notes_in_the_ledger_mean_nothing_without_the_secret` (deleted with the watchers, which it tested), `test_identity.py::test_its_report_shows_no_blocks_state_to_those_who_can_read_the_ledger`, `Secret.DecryptsOnlyWhatItHasEncrypted`

**Review.** A reviewer ran two nodes with an etcd, and with a bucket. On both, the machine that had not read a file resumed the finished job, refused it once the file had changed, and gave the result with `--unchanged` and again without. Reports of a running job were not tried there.

**Cost.** Those registers have a new format. A report still names what has changed in the clear.
