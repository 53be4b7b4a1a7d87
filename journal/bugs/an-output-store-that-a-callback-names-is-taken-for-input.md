# An output store that a callback names and fills is taken for changed input

Group: input. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix that compares what xarray reads after loading](input-that-its-library-reads-after-loading-is-mixed.md), which brought it. That fix stays, since its bug was a wrong answer.

**How it showed.** A script made an empty store and opened it with `out = xr.open_zarr(...)`. A callback after `load` named `out`, and wrote its region of that store. With `rereadable=True` the job ended in "an input file has changed", where it had given the right answer.
So does a job whose callback names a variable of a NetCDF group, and removes that file after loading.

**Cause.** Every lazy array that a later callback could reach counted as read (`Input.may_read_unchecked`).

**Fix.** A local store that xarray has opened, and that `load` was not told of, is judged by what is really read from it. The script stamps its chunks, and a worker fails if one that it reads has another stamp (`_chunk_reads.py`); the engine's own reader did so already.
So the job gets only the cells of its launch, and a store that it only writes to is no change. Unless the callback of `load` names the store too, the engine compares it as a whole only between launches.

**Test.** `test_changed_input.py::test_a_job_may_fill_scratch_and_read_it_through_a_death` and the two that follow it

**Review.** A reviewer changed a store that was reached by a link, had shards, was of Zarr 2 or was opened without chunks, and removed its chunks: no job mixed two versions. One did if the callback [opened the store again](a-store-that-a-callback-opens-again-is-not-watched.md).
Scripts were stopped and resumed that read an earlier job's Zarr output only in a merge, through xarray, a group and a writable array: all went on. One whose store xarray writes anew in each launch is refused, as it was before.

**Cost.** A `stat` of each chunk in the script, which keeps the stamps, and one for each chunk that Zarr reads. To remove a NetCDF file that a later callback names is still refused, as is any change to input.
A resume after the job has written to the store still needs `job.leave_out_of_fingerprint("out")`, as before 9d2d3a13; so does a job whose `load` names the store, if it has windows or other input that is compared after loading.
