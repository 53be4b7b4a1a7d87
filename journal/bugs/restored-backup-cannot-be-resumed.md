# A job whose input has been restored from a backup cannot be resumed

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A stopped script's folder was copied away and back, with `cp -rp` or `cp -a`. Its second job reads the first one's output, which has the same bytes, size and time. The resume is refused with status 2, as another input. Nothing is deleted, but the commit cannot be used. c3405da resumed it.

**Cause.** Input is now compared by inode and time of change too, since a size and a time can be put back over other contents. No copy keeps those two.

**Fix.** A job notes its input's stamps in `noted-input`. When a job on local machines is stopped, or is done and not its program's first, it hashes its smallest inputs, up to 64 MB, if they still have those stamps.
A resume that finds the same size, time and hash goes on under the old fingerprint. Each launch drops the hashes first, since a job that is killed may have read other contents than those that are put back.
Without a hash, the refusal names the file and `resume --unchanged`, which now vouches for a file with its old size and time. It never overrules a hash that differs.
A seal was not used: it says what was written, and not what the job has read.

**Test.** `test_resumed_input.py::test_a_job_whose_input_was_restored_from_a_backup_is_resumed`, and the three after it.

**Review.** A reviewer changed the cells, coordinates or scale of NetCDF, Zarr and NumPy input under its old size and time, in 16 cases. Each resume was refused, and went on from the commit once the old contents were back. With the input's storage paused, [a stop took over 45 s](a-stopped-job-waits-to-hash-hung-input.md), which was mended.

**Cost.** Up to 64 MB are read when such a job ends. Larger input, a job that was killed, a first job that has finished and separate machines need `--unchanged`.
[A Python job that is not re-readable](some-restored-input-still-strands-a-job.md) was mended later. On separate machines, a script whose finished job has read a small restored file goes on with `--unchanged`
(`test_resumed_input.py::test_so_is_a_script_on_separate_machines_whose_finished_job_has_read_that_input`). On a shared file system that [was mended later](a-finished-job-on-restored-input-strands-its-program.md).
