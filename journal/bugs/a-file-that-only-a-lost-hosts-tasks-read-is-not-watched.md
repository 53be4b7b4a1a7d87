# A file that tasks of Dask had read only on a host that is lost is no longer watched

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Superseded.** The code that this page describes has been deleted, since [saved work now belongs to one launch](../launches.md).

**Found by.** The author of [the fix that watches such files](files-that-delayed-tasks-read-are-not-watched.md).

**How it showed.** On two separate machines, each block read its own file through `dask.delayed`. One machine was killed after a commit, and its file rewritten. The other read the new cells beside the saved old ones, and exited with 0.

**Cause.** The stamps were kept on the host that took them. To the others, the new file was the first version.

**Fix.** They are part of each commit. The next state that a worker saves takes that worker's new stamps, and the names that its tasks have written, and keeps them (`State::take_task_files`). A worker that restores the state inherits them.
Hosts may have copies of their own, so an inherited stamp counts only if the file, or a link on the way to it, has changed since this host's launch, and has another size or time.

**Test.** `test_resuming_on_nodes.py::test_a_file_that_tasks_have_read_is_not_mixed_with_its_successor`

**Review.** With 2 GB of states going through the disk, the survivor refused a changed file and finished on an unchanged one. A folder that is renamed into place [still goes unseen](some-changes-to-the-files-of-tasks-go-unseen.md).
A script that writes its own input anew, with the same cells, was refused when its second machine was resumed 4 s after the first: that is a change since the first one's launch.

**Cost.** A saved state of Python has one more field, which is empty unless tasks of Dask open files. A copy of its own that a survivor gets or links only after its launch is refused if it has another time.
A survivor still cannot tell an older file from its own copy: one in a folder that was renamed into place, or one that was [changed before it was launched](resume-mixes-what-a-callback-looks-up.md).
