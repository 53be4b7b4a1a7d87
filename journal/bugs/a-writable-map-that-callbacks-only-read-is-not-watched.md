# A writable memory map that callbacks only read could change unseen

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The author of [the fix for other arrays](input-that-its-library-reads-after-loading-is-mixed.md).

**How it showed.** A map that was open for writing, as one from `np.memmap` is by default, was read with `block.read` in `load` and in a merge. It was rewritten in between, and the job gave old and new cells with status 0.

**Cause.** Every writable map was taken for possible output, and was not compared after loading.

**Fix.** The callbacks' code tells if a map is only given to `block.read`, or is only asked for such things as its shape, a sum or a copy (`_writable_maps.py`). Its file is then watched as a declared one that the worker holds open.
[A map that is handed on](an-array-that-is-open-for-writing-can-change-after-loading.md) is still not watched.

**Test.** `test_changed_input.py::test_what_its_library_reads_after_loading_may_not_change_either` and `test_nor_may_a_writable_map_that_callbacks_index`; `test_but_the_job_may_fill_one_and_then_read_it`

**Review.** A reviewer read the rule for which uses are harmless, and found no write through a map that it takes for a read. Only the fix's own tests were run.

**Cost.** Four more merges and a condition for such a job, and a `stat` and a list of descriptors after each callback.
