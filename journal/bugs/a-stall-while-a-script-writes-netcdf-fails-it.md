# A script fails if its machine stalls while the script's own code writes NetCDF

Group: scripts. Kind: broken promise. Rank: 3. State: open.

**Found by.** A tester of [the fix that holds a replaced leader back](stalled-leader-runs-the-scripts-end-too.md).

**How it showed.** The leader was paused for 14 s with a file of netCDF4 open for writing. Its successor emptied that file, and got `PermissionError`. Both exited with 1, and a resume gave the right file.
Before that fix the first machine wrote on and exited with 0: with a right file if it had written nothing yet, and with a damaged one otherwise.

**Cause.** A paused process keeps HDF5's lock, which the successor does not wait for.

**Attempts.** None was built. The successor's failure looks like any other of the script's. The first machine must not write on, as above, and cannot go back to where it opened the file. Left to try: have a third machine repeat an end that has failed after a takeover.

**To avoid it.** Write under a name of your own, with the process id in it, and rename the file. Otherwise resume.

**Test.** `test_resuming_scripts.py::test_a_script_outlives_a_stall_while_it_writes_netcdf_itself`, which is expected to fail.
