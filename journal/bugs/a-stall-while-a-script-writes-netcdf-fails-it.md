# Under Slurm, a script failed if its machine stalled while the script's own code wrote NetCDF

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that holds a replaced leader back](stalled-leader-runs-the-scripts-end-too.md).

**How it showed.** The leader was paused for 14 s with a file of netCDF4 open for writing. Its successor emptied that file, and got `PermissionError`. Both exited with 1, and a resume gave the right file.
Before that fix the first machine wrote on and exited with 0: with a right file if it had written nothing yet, and with a damaged one otherwise.

**Cause.** A paused process keeps HDF5's lock, which the successor does not wait for.

**Attempts.** It is fixed for nodes that are started by hand. The first machine must not write on, but it can start over. If it wakes with a file locked and finds that its successor has failed,
it executes its program again as a resume (`launcher/relaunch.cpp`). That frees the lock, takes the saved results, and repeats the end. The successor still exits with 1, and what the script prints before its jobs is printed twice.
That is not done [if standard input is a file or a pipe](a-script-that-resumes-itself-finds-its-input-used-up.md). Nor is it under Slurm, since its command ends all steps as soon as the program has failed on one.
It was built for Slurm too, and taken out. The test still failed, and on a real Slurm the stalled step had been killed within a second of its successor's failure, before it could wake.

**Fix.** Under Slurm it is the command that starts the program again. If the program fails on a successor while the step of a leader that it replaced is still there, the command waits for that step.
A leader that wakes with a file locked says so by its exit status, and the command then starts all steps again, as after a requeue. So a script that is not closed starts in a new directory, and its old one stays.
A leader that had no lock exits with 1, and the failure stands. The command cannot tell a stalled node from a dead one, so it waits for at most five minutes, which is when Slurm gives a node up by default.

**Test.** `test_stalls_under_slurm.py`, on a real Slurm. It replaces a case that gave `--by-slurm` to nodes which no command had started. Nodes that are started by hand have `test_between_jobs.py::test_a_script_outlives_a_stall_while_it_writes_netcdf_itself`.

**Cost.** If a script fails for a reason of its own after its leader's node has died, that is reported up to five minutes later. If it had a file locked, its end is run once more.

**Review.** A reviewer gave such a script its cases on standard input, and [got a wrong answer](a-script-that-resumes-itself-finds-its-input-used-up.md), which was mended. By the code it cannot loop, since each new start takes another stall. A notebook was not tried.
