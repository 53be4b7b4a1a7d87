# A callback's database lost rows because the worker had noted it

Group: identity. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A worker kept a connection to SQLite in WAL mode, and inserted a row before a commit and one after. Another process read the table in between. It then saw one row, and not two.

**Cause.** Before it saves, a worker takes the checksum of such a file. Closing any descriptor of a file ends all of the process's POSIX locks on it. The reader then took itself for the last connection, and removed the log to which the worker still wrote.

**Fix.** The checksum is read through a descriptor that the process already has, if there is one.

**Test.** In `test_resuming.py`: `test_a_callbacks_database_keeps_its_rows_when_it_is_noted` (deleted with the watchers, which it tested)

**Review.** By reading, a file in one of the script's temporary folders was still opened and closed for its checksum. It now goes the same way: `test_nor_does_the_checksum_of_a_temporary_file_end_a_lock` (deleted with the watchers, which it tested).

**Cost.** A look at the process's descriptors for each file that is hashed.
