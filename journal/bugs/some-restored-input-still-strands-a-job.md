# A Python job that is not re-readable cannot be resumed once its input has been restored from a backup

Group: scripts. Kind: lost data. Rank: 3. State: fixed.

**Found by.** The author of [the fix for other jobs](restored-backup-cannot-be-resumed.md).

**How it showed.** The job's callbacks hold a dataset that xarray has opened. It is stopped, and the file is copied away and back with `cp -a`. The resume is refused with status 2, even with `--unchanged`. Nothing is deleted, but the commit cannot be used.

**Cause.** The file's stamp, with its inode and time of change, is hashed into the job's identity. `InputNote` can put back the old stamps only for input that the plan or its `LooseIdentity` lists.

**Fix.** Such a job always has a `LooseIdentity`, which leaves the versions of those files to the engine. So they are compared as [re-readable input is](restored-backup-cannot-be-resumed.md): by a hash if the stop left one, and otherwise on `--unchanged`. Separate machines use it too.

**Test.** `test_resumed_input.py::test_so_is_one_that_is_not_rereadable`, and the three after it.

**Review.** A reviewer changed a small input's cells under a stopped job on two nodes, with a new time and with the old one. Each resume was refused, even with `--unchanged`, and went on from the commit once the old file was back. So it was with and without `--jobs-dir`. Both tests on a lone node fail on the build before the fix.

**Cost.** A stop reads up to 64 MB of those files. A later job that holds this one's result takes its fingerprint twice.
