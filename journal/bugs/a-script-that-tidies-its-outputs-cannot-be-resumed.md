# A script that removes or renames an output which a later job has read cannot be resumed

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** The first job writes a scratch file, the second reads it, the script removes it, and the third is stopped. The resume writes the file again, and refuses the finished second job as having other input. The third one's commit is kept, but cannot be reached.

**Cause.** The file that is written again has the same values, but a new time and inode. [A hash](restored-backup-cannot-be-resumed.md) could overrule those for only 64 MB, and a NetCDF file had its chunks in the order in which threads finished them.
A file that was opened by `bw.open` or xarray had its time in the script's own digest too.

**Fix.** It has three parts.
- A NetCDF file in a folder gets its chunks in the order of the job's log, so the same result gives the same bytes.
- On local machines, a job notes which of its inputs are outputs of the program's earlier jobs. Each is hashed as a whole, whatever its size, if it still has its stamp: when that job is done, or else just before a resume writes an output again.
  A resume takes a file with the same hash for the same input. Where it came from would not be enough, since `finish` may write other cells the second time.
- The digest of a re-readable job names a file by its place among those that the engine compares, and not by its time. The time still counts for any other file, and if two files have one name and size.

**Test.** `test_resumed_input.py::test_a_script_that_tidies_its_outputs_is_resumed`, `test_resumed_input.py::test_so_is_one_that_had_opened_the_output_that_it_removes` and `test_resumed_input.py::test_an_output_of_many_chunks_is_the_same_input_when_written_again`.
`test_resumed_input.py::test_an_output_that_is_written_again_with_another_cell_is_other_input` and `test_resumed_input.py::test_inputs_of_one_name_and_size_may_not_change_places` guard against accepting too much.

**Review.** A reviewer ran the first case again, and all its scripts were resumed. Then the second writing was made to differ: in one cell, also with the old size and time, in a scale factor, and by swapped or missing chunks of Zarr.
The reader took a path, or a variable of `bw.open`, xarray, netCDF4 or Zarr. Each was refused, also with `--unchanged`, and was resumed once the old bytes were back. A file of the same name and size in another folder was refused too.
[The hash had no deadline](a-finished-job-waits-for-ever-to-hash-an-earlier-output.md), which was mended.

**Cost.** A job reads an earlier job's output once more when it ends, a single file on one thread, and twice more if a resume writes it again. One thread fetches the staged chunks of a NetCDF file. On a local disk, writing and reading 435 MB took no longer than before. `noted-input` has a new format.
[Some scripts were still refused](an-output-with-the-time-of-day-strands-the-next-job.md), which was mended too.
