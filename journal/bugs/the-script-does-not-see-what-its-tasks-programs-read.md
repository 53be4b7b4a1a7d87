# Files that programs read for a mean before the job are not watched

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that watches the files of tasks](files-that-delayed-tasks-read-are-not-watched.md).

**How it showed.** Each task of `dask.delayed` had `cat` read its day. The script computed the mean over time, one day was rewritten, and the job subtracted the old mean from the new cells, with status 0.

**Cause.** Only workers had the hooks that show what programs and compiled code open.

**Fix.** The script has an `OpenLog` too, from its first such computation until the mean or the census's copy is done, and reads it after each task. Then it gets back its environment, `Popen` and the importer.
Its libraries go on calling the hooks, which without a log only pass each call on; a worker that inherits them gives them its own log.

**Test.** `test_opaque_tasks.py::test_nor_is_a_mean_used_that_tasks_computed_from_another_version`

**Review.** A reviewer read how the hooks are set and undone, and showed that [two gaps](some-changes-to-the-files-of-tasks-go-unseen.md) give an old mean: a program under `env -i`, and a file that changes before its task ends.

**Cost.** A program that such a task starts has `LD_PRELOAD`, as in a worker, and [the same routes](resume-mixes-what-a-callback-looks-up.md) stay unseen. Since a static program writes unseen, a file that changes between the start
of the first program and its first stamp is still taken for a program's output, and the script keeps no stamp of it.
