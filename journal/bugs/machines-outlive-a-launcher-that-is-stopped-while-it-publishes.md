# The machines outlived a launcher that was stopped while its job was published

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for trials that outlived their launcher](a-trial-outlives-its-launcher.md).

**How it showed.** A launcher got SIGTERM inside `finish`, and exited with 1. Its parent then inherited six processes, which died by themselves. By reading, the same happened to a second holder that waited for the first to publish.

**Cause.** [The handler for that time](sigterm-while-publishing-names-no-resume.md) exits at once, so no destructor waited for the nodes, the workers, the trials or the sweeper.

**Fix.** The handler first kills and reaps them, and all that callbacks have started. The program's own children are left alone.
A local etcd, and the process that draws a census's map, are still ended by the kernel as the launcher exits, as all are when it is killed.

**Test.** `test_child_processes.py::test_nothing_outlives_a_launcher_that_is_stopped_in_finish`

**Review.** A reviewer stopped scripts that ran the job on another thread, that had busy threads which forked, that sent the signal without pause, or that had children of their own.
Each exited with 1, and left only its own children, alive. With 900 of those, [what callbacks had started lived on](a-stop-in-finish-misses-programs-behind-many-children.md), which is fixed.
A signal that was handled only after `finish` had returned killed the launcher, as it did before, and the kernel ended the rest.
By reading, the handler allocates nothing and takes no lock. It keeps the ids of nodes that ended during the job, so it would kill a child of the script that had since been given one of them; 79 children with chosen ids did not bring that about.

**Cost.** Such a stop takes up to 2 s longer if a worker waits for storage that does not answer.
