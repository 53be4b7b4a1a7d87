# A stalled writer with a folder of its own took its own file for a later job's

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the promises.

**How it showed.** The writer was paused after it had published on its own disk. The second holder published on its disk, and went on for two jobs. The first woke, and exited with 1: the file was "no longer what this call wrote".

**Cause.** It compared the file only with the ledger's publication, which was the other machine's.

**Fix.** A file that is still as this process has published it will do too.

**Test.** `test_between_jobs.py::test_a_writer_that_stalls_with_a_folder_of_its_own_catches_up`

**Review.** A reviewer ran the first case again, and it passed. No other trigger was tried.

**Cost.** None.
