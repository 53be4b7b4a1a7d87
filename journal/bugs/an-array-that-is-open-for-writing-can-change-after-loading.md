# A writable memory map that is handed on can change unseen after loading

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The author of [the fix for other arrays](input-that-its-library-reads-after-loading-is-mixed.md).

**How it showed.** An array of Zarr that was opened with `mode="r+"` was read in `load` and again in a merge. It was rewritten in between, and the job gave old and new cells with status 0. That is mended, but a writable memory map does the same.
So did [a declared path that a merge opens](a-declared-path-that-a-later-callback-opens-is-not-watched.md), and [one part of a Zarr array while the job fills another](a-zarr-array-that-the-job-fills-in-part-is-not-watched.md).

**Cause.** It is compared only once the blocks are loaded, unless the plan has windows or a `job.read`.

**Attempts.** To compare all such arrays refused a sound job whose `each` handed one to a function that only wrote to it.
Workers now note which chunks Zarr reads from an array that is open for writing, or is reached through a group, and the last step compares them as it does [the files of tasks](files-that-delayed-tasks-read-are-not-watched.md). A chunk that the job itself writes is passed over.
That cannot be done for a memory map. An assignment to it makes no call that a worker could note, and moves the file's time just as another program's write does. So a job that fills one part of its map and reads another leaves the same trace as one whose input was rewritten.
[A map that callbacks plainly only read](a-writable-map-that-callbacks-only-read-is-not-watched.md) is now compared. That leaves one that they hand to a function, whole or in part, or keep in a container, since it may be their output.
The gaps in the fixes for the other two are mended: [in an array that the job fills](an-array-that-another-host-fills-is-not-watched.md), and [beneath a declared path](new-linked-and-open-files-of-a-declared-path-are-not-watched.md).
What is left there are reads that make no call which a worker sees: by a program without the hooks whose command does not name the file, or through a map that compiled code made in an earlier callback. Nor is a hard link from outside known for the declared file.
To compare all declared files after any program would refuse a job that never reads the changed one, which `test_changed_input.py::test_nor_may_a_declared_path_whoever_reads_it` forbids. No exact fix is left to try, since neither a write to a map nor such a read leaves a trace that tells the job from another program.

**Fix.** Every declared path, and every array on disk that callbacks name, is compared before each commit and at the end, whoever reads it. A job that writes to one names it as scratch; see [the design](../declared-input.md).

**Test.** `test_changed_input.py::test_an_array_that_callbacks_name_may_not_change` and `test_changed_input.py::test_nor_may_a_declared_path_whoever_reads_it`

**Review.** A reviewer showed those two, and that the fix for Zarr [refused an array that one host fills and another reads](an-array-that-another-host-fills-is-refused.md).
