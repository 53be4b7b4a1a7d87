# What each worker keeps for itself can take a machine beyond its `--memory`

Group: base. Kind: broken promise. Rank: 3. State: open.

**Found by.** Measuring each exception that the page on memory makes to promise 99. [Messages and partial values](messages-take-a-machine-beyond-its-memory.md) were fixed.

**How it showed.** A merge gave an array of 40 MB, which the blocks of eight workers then read. The job took 674 MB under `--memory 220M`, and was not refused. Its answer was right.

**Cause.** Each worker has its own copy of a merge's result, and in Python a decoded one too. Its size is known only once the job runs, and any callback may ask for it, so it cannot be spilled.
Likewise each worker starts its own interpreter for a remote array that Blockwork does not read itself. That is measured, so states spill to make room, but a job is not refused if those processes alone are too large.

**Attempts.** None. A machine's workers would have to share one copy of a result, and of a reader.

**To avoid it.** Give fewer `--processes`.

**Test.** `test_messages_in_memory.py::test_a_large_result_of_a_merge_fits_or_is_refused`, which is expected to fail.

**Cost.** None, since nothing was changed.
