# `--dir job-1` ended every program with a message about an empty path

Group: scripts. Kind: crash. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** So did any bare name that begins with `job-`.

**Cause.** A later job was recognised by the name of its directory, whose parent was then empty.

**Fix.** A job's `job.json` says where its program's directory is.

**Test.** `test_sweeps.py::test_a_directory_may_be_called_job_1`

**Cost.** None.
