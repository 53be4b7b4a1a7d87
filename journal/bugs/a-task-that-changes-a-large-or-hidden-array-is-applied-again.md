# A task of Dask that changes a large array, or one that its function holds, is applied again

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for chunks in memory](a-task-that-changes-its-argument-is-applied-again.md).

**How it showed.** `dask.delayed(lambda: doubled(half))()` doubles an array of the script in place. Dask's first result was twice the array, but later blocks of a job got four and eight times.

**Cause.** A chunk's tasks run again for each block and pass that needs it. Dask's own second `compute` is wrong in the same way.

**Attempts.** Tasks now get copies of the arrays that the graph holds. That does not reach those in a closure, a keyword or a container, nor the arguments of tasks under an untested version of Dask.
An argument of over 64 MB is not copied, since each of many tasks may take a small part of it.
One fix is left to try: to run each chunk's tasks in a forked process. That costs a fork for each chunk, and the reader's threads and connections would not survive it.

**Fix.** An array from `dask.delayed` of up to 256 MB is computed once. Where workers do run tasks, the arrays that those hold are read-only, so such a task fails the job; see [the design](../declared-input.md).

**Test.** `test_opaque_tasks.py::test_a_task_that_changes_what_it_holds_is_not_applied_twice` and `test_xarray.py::test_so_does_one_that_changes_an_array_which_its_function_holds`
