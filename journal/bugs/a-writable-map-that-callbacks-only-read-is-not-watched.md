# A writable memory map that callbacks only read could change unseen

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The author of [the fix for other arrays](input-that-its-library-reads-after-loading-is-mixed.md).

**How it showed.** A map that was open for writing, as one from `np.memmap` is by default, was read with `block.read` in `load` and in a merge. It was rewritten in between, and the job gave old and new cells with status 0.

**Cause.** Every writable map was taken for possible output, and was not compared after loading.

**Fix.** The callbacks' code tells if a map is only given to `block.read`, or is only asked for such things as its shape, a sum or a copy (`_writable_maps.py`). Its file is then watched as a declared one that the worker holds open.
[A map that is handed on](an-array-that-is-open-for-writing-can-change-after-loading.md) is still not watched.

**Test.** `test_changed_input.py::test_an_array_that_callbacks_name_may_not_change`; `test_changed_input.py::test_a_job_may_fill_scratch_and_read_it_through_a_death`

**Review.** A reviewer read the rule for which uses are harmless, and found no write through a map that it takes for a read. Only the fix's own tests were run.

**Cost.** Four more merges and a condition for such a job, and a `stat` and a list of descriptors after each callback.
