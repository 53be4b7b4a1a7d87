# A script that removes or renames an output which a later job has read cannot be resumed

Group: scripts. Kind: lost data. Rank: 2. State: open.

**Found by.** A tester of the operator's tools.

**How it showed.** The first job writes a scratch file, the second reads it, the script removes it, and the third is stopped. The resume writes the file again, and refuses the finished second job as having other input. The third one's commit is kept, but cannot be reached.

**Cause.** The file that is written again has the same values, but a new time and inode.

**Attempts.** A later job of a script on local machines now accepts [a file with the hash that it had](restored-backup-cannot-be-resumed.md), whatever its time. That mends `chmod`, and a Zarr store that is named by its path.
It covers 64 MB. A NetCDF file that is written again often has other bytes, presumably since its chunks are stored in the order in which threads finish them. And a file that is opened by `bw.open` or xarray has its time in the script's own digest too, where it tells files of one name apart, so that is still refused.
Left to try: store those chunks in a fixed order, and give an output that is written again the times that it first had.

**To avoid it.** Remove and rename outputs only after the script's last job.

**Test.** `test_resuming_scripts.py::test_a_script_that_tidies_its_outputs_is_resumed` passes. `test_so_is_one_that_had_opened_the_output_that_it_removes` is expected to fail.

**Review.** A tester ran the first case again. The scripts that remove or protect their output were resumed, and the one that renames it was still refused.
