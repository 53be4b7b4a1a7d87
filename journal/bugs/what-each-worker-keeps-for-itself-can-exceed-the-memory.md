# What each worker keeps for itself could take a machine beyond its `--memory`

Group: base. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Measuring each exception that the page on memory makes to promise 99. [Messages and partial values](messages-take-a-machine-beyond-its-memory.md) were fixed first.

**How it showed.** A merge gave an array of 40 MB, which the blocks of eight workers then read. The job took 674 MB under `--memory 220M`, and was not refused. Its answer was right.

**Cause.** Each worker has its own copy of a merge's result, and a decoded one too. Any callback may ask for it, so it cannot be spilled.
Likewise each worker starts its own interpreter for a remote array that Blockwork does not read itself. Neither was in the machine's budget.

**Fix.** Both are counted. The script measures the reader that has opened the job's arrays for it, and a job is refused before it starts if one for each worker does not fit.
A result's size is known only as the job runs. So a worker checks it before it sends the result, or takes its first chunk. If there is no room it fails, for a cause that may pass, and the commit is kept.
A resume repeats the job's options, so that alone would have stranded work which used to finish. `blockwork resume` therefore takes `--memory`.

We first counted two copies for each worker, and a job that passed took 295 of 260 MB. With a result of 40 MB and a commit in every round, 1, 2 and 8 workers took 237, 287 and 798 MB.
So three more copies are counted for a checkpoint.

Sharing one copy among a machine's workers was not built. A decoded value is an object of the analyst's own type in one process, so each worker would still have that, and the check would still be needed.

**Test.** `test_results_in_memory.py`, and `test_remote.py::test_a_job_is_refused_if_its_memory_has_no_room_for_a_reader_beside_each_worker`.

**Cost.** A job that used to finish beyond its limit now stops, and must be given more memory or fewer workers. A result that no callback reads is counted as if it were decoded.
