# `blockwork slurm --dir` deleted the user's `leader/`, `ended` and `result`

Group: scripts. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** It did so without a word.

**Cause.** The job used those names without having reserved them.

**Fix.** They lie in the one folder `job-sequence/`. That, `stores` and `job-N` are refused in a new directory.

**Test.** `test_slurm.py::test_files_of_the_users_in_the_directory_stay`

**Cost.** The layout of the shared directory has changed.
