# New, linked and open files beneath a declared path could change unseen

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The author of [the fix for declared paths](a-declared-path-that-a-later-callback-opens-is-not-watched.md), as its limits.

**How it showed.** Two merges read a file beneath a path in `rereadable=`, another process changed it in between, and the job ended with status 0.
That took a file that was new since the launch, one that was reached by a link to a folder, a handle from an earlier callback, or a program without the hooks.

**Cause.** Only the files of the launch were compared, under the names that a walk without links gave, and only after a callback that was seen to open them.

**Fix.** The script follows links, and workers know a file by its real path too. One that is new, or is looked for in vain, must stay as a callback first found it.
A file that a callback leaves open is compared after each later one, for as long as the worker holds it. So is a file that a command names, unless it changes during that very callback, as when the program writes it.
[Some routes](an-array-that-is-open-for-writing-can-change-after-loading.md) stay unseen.

**Test.** `test_changed_input.py::test_nor_may_a_declared_path_whoever_reads_it` and the five that follow it

**Review.** A reviewer had callbacks look for a cache there, make it and read it, by nine routes. NetCDF, Zarr, Python's own files, `cp -r`, `tar`, `gunzip` and `mv` of a file were accepted. [A moved folder and a link](a-folder-that-a-program-moves-into-a-declared-path-is-refused.md) were refused, which is mended.

**Cost.** For a job that declares a local path: a `realpath` for each file that a callback opens, and a list of the worker's descriptors after a callback that has opened or holds a declared file.
A file that a worker holds open may not be changed in place, even if it is not read again. A static program writes unseen, so a job is refused in which one makes a declared file that a callback had looked for.
