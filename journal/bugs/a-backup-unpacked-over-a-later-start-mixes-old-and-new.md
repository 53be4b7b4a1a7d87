# A backup that was unpacked over a later start let a resume mix old and new

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A stopped job was archived with a file that its callbacks read. The file was changed, and the job started again and stopped. The archive was then unpacked in place. The resume went on from the later commit with the earlier file, and exited with 0.

**Cause.** The archive replaced the notes, but left the ledger's newer records and the newer replicas. Nothing tied the notes to them.

**Fix.** Each beginning of the notes has a random name, which stands in them and on an empty file beside them. If there is a file with another name, a resume of saved work is refused. `--from-start` and `--unchanged` get past that.

**Test.** `test_from_start.py::test_a_backup_that_is_unpacked_over_a_later_start_is_refused`

**Cost.** One more file in the job's directory, and one listing of that at a resume.

**Review.** Both tests fail without the fix. It has one more cost. A backup that was brought up to date by copying over it, after a `--from-start`, has both names, and is refused even when it is restored into an empty directory. `--unchanged` gets past that.
It cannot be told from a copy that was started again elsewhere and then laid over an original that had gone on, so the refusal stays, and the manual says how to avoid it.
