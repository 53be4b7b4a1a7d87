# Some changes to the files of tasks go unseen

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for [what programs read for a mean](the-script-does-not-see-what-its-tasks-programs-read.md) and for [what only a lost host had read](a-file-that-only-a-lost-hosts-tasks-read-is-not-watched.md).

**How it showed.** Three jobs over `dask.delayed` mixed old and new cells, with status 0:

- A task had `cat` read its day for the script's mean, and another process replaced the file before that task ended.
- The task ran `cat` under `env -i`, and the file was replaced after the mean.
- One of two separate machines was killed, and a folder with older files was renamed over the one that it alone had read.

**Cause.** What a program opens is stamped only when its task has ended, and the script takes a change before that for the program's own output. A program without the hooks is not seen at all.
A survivor takes a file that is older than its launch for its own copy.

**Attempts.** A fix was built for each. Each made its test pass, but broke a job that is right today, and was taken out.

- The hooks logged each file's stamp as it was opened. That refused a job whose task had `cat` read a stale file, and a static program then write it anew. To the script, that write looks just like the other process's.
- A hook on `execvp` put `LD_PRELOAD` back. Then `env -i` no longer gave an empty environment, and a task that relied on one failed. It also took away the way to keep the hooks out of a program.
- A checksum was saved with each stamp. That refused a survivor whose own copy had the same cells in the other byte order. It also reads all such input once more.

**Fix.** What tasks open is no longer watched. An array of up to 256 MB is computed once, and its cells are in the fingerprint. A larger one needs its files in `rereadable=`, and those are compared from before its first task runs; see [the design](../declared-input.md).

**Test.** `test_opaque_tasks.py::test_nor_is_a_mean_used_that_tasks_computed_from_another_version` and `test_opaque_tasks.py::test_its_cells_are_in_the_fingerprint`

**Cost.** None.
