# A path in `rereadable=` that a later callback opened could change unseen

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for writable arrays](an-array-that-is-open-for-writing-can-change-after-loading.md).

**How it showed.** Two merges opened a store that `load` had been told of by its path. It was rewritten between them, and the job gave old and new cells with status 0.

**Cause.** The engine compares such a path only until the blocks are loaded, unless the plan has windows or a `job.read`.

**Fix.** The script stamps the files beneath each declared local path. When a callback returns, each of those that it has opened must still have that stamp, or the last step refuses the job.
A file that no callback opens again may still change, as may one that the job itself writes, or has as a writable map. [Some routes](an-array-that-is-open-for-writing-can-change-after-loading.md) stay unseen.

**Test.** `test_changed_input.py::test_nor_may_a_declared_path_whoever_reads_it`; `test_changed_input.py::test_a_job_may_fill_scratch_and_read_it_through_a_death`

**Review.** On local machines, a reviewer had a job rewrite a declared file and then read it: by `shutil.copy2`, `os.replace`, an append, `cp`, and xarray's writers of NetCDF and Zarr. None was refused, and each answer was right.

**Cost.** For a job that declares a local path: three more merges and a condition, a `stat` of each file beneath it in the script, and one for each that a callback opens.
A static program writes unseen. So a job is refused in which one rewrites a declared file that a callback then reads.
