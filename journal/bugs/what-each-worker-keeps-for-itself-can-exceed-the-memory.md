# What each worker keeps for itself can take a machine beyond its `--memory`

Group: base. Kind: broken promise. Rank: 3. State: open.

**Found by.** Measuring each exception that the page on memory makes to promise 99. [Messages and partial values](messages-take-a-machine-beyond-its-memory.md) were fixed.

**How it showed.** A merge gave an array of 40 MB, which the blocks of eight workers then read. The job took 674 MB under `--memory 220M`, and was not refused. Its answer was right.

**Cause.** Each worker has its own copy of a merge's result, and in Python a decoded one too. Its size is known only once the job runs, and any callback may ask for it, so it cannot be spilled.
[Readers of remote input](remote-readers-take-a-machine-beyond-its-memory.md) had the same fault, and are fixed.

**Attempts.** 7f652318 had a worker fail before it sent or took a result for which its machine had no room, and let a resume take more `--memory`.
It counted two copies for each worker with blocks, and three for a checkpoint: with a result of 40 MB, 1, 2 and 8 workers had taken 237, 287 and 798 MB.
That kept the limit. But an independent check showed three jobs that had finished with the right answer, and now failed:

- After one death, the lost blocks went to idle workers, whose copies no longer fitted. That broke the promise that a death costs only time.
- Three machines without room counted as a flaw of the job, although two others had room.
- The package adds a hidden last step to a job on remote Zarr. So the analyst's last merge was sent to all workers, and counted.

Those are worse than this bug, so we undid it. Left to try: make the size of the results a limit of the placement, so that a machine gets blocks on only as many workers as fit, and do not send a result that only hidden steps follow.
Sharing one copy would not be enough, since a decoded value is an object of the analyst's own type in one process.

**To avoid it.** Give fewer `--processes`.

**Test.** `test_messages_in_memory.py::test_a_large_result_of_a_merge_fits_or_is_refused`, which is expected to fail.

**Cost.** None, since nothing was changed.
