# A job whose directory lies in its output fails only after its work

Group: output. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** Trying what [the verdicts](../verdicts.md) listed as not tried.

**How it showed.** `census -o n.zarr --dir n.zarr/job` did all its work, and then exited with 1, since `n.zarr` "exists and is not an earlier job's output". So did Parquet.

**Cause.** The outputs are checked before the directory is made.

**Fix.** That check also refuses an output that would hold the directory, through links too.

**Test.** `test_outputs.py::test_a_directory_in_the_jobs_output_is_refused_before_the_job_starts`
