# A script hung for good if its leader stalled with a file locked

Group: scripts. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that holds a replaced leader back](stalled-leader-runs-the-scripts-end-too.md), which brought it.

**How it showed.** The end of a script took `flock` on a log, and its machine was paused for 14 s. Neither machine ever ended. Before that fix, both did.

**Cause.** The first machine waited for its successor, which was alive and waited for the lock.

**Fix.** A replaced leader that has an exclusive lock in `/proc/locks` exits with status 1 once it has seen that its successor lives. That frees the lock, as a death would.

**Test.** `test_between_jobs.py::test_a_machine_that_stalls_with_a_file_locked_does_not_keep_its_successor_waiting`

**Review.** A reviewer paused the leader with a lock of `lockf`, and within an exclusive transaction of SQLite. It left with status 1, and its successor finished the end once.

**Cost.** That machine is left out of later jobs. Shared locks do not count, since HDF5 has one on each file that it reads. Nor are those seen that the list does not give to the process, such as a lock in a database: if the successor waits for one, kill the first machine.
