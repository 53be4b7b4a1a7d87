# Readers of remote input could take a machine beyond its `--memory`

Group: base. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Going through each exception that the page on memory makes to promises 99 and 100.

**How it showed.** A job with 24 workers, each of which needs a reader of about 100 MB, was not refused under `--memory 600M`.

**Cause.** Each worker starts its own interpreter for a remote array that Blockwork does not read itself. Those were measured as the job ran, but were not in the budget that admits it.

**Fix.** The script measures the unshared memory of the reader that has opened the job's arrays for it. A job is refused before it starts if one such reader for each busy worker does not fit.

**Test.** `test_remote.py::test_a_job_is_refused_if_its_memory_has_no_room_for_a_reader_beside_each_worker`

**Cost.** Such a job must now be given more memory or fewer workers, even if its callbacks name a remote array and never read it.
