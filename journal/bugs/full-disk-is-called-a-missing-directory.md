# A disk too full for the job's directory gave "No such file or directory"

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the core, by filling a machine's disk before its first start.

**How it showed.** `cannot use DIR: No such file or directory`, where c3405da said `No space left on device`.

**Cause.** `HeldFolder::is_own` tries to open a folder that is absent, which overwrote the `errno` of the failed `mkdir`.

**Fix.** It leaves `errno` alone. The status is 2, as it was at c3405da.

**Test.** `test_operator.py::test_a_disk_that_is_too_full_for_the_directory_is_named`

**Cost.** None.
