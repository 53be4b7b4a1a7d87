# A script could not remove its job's temporary directory on a network file system

Group: scripts. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer of [the program's lock](a-program-is-resumed-while-it-runs-between-jobs.md), which brought it.

**How it showed.** `job.run(dir=...)` within `with TemporaryDirectory()` on a FUSE mount ended in "Directory not empty".

**Cause.** The program kept `program-lock` open. FUSE, as NFS, only renames a file that is open when it is removed.

**Fix.** A directory that the script's code names is locked itself, so that no file in it is open.

**Test.** `test_between_jobs.py::test_a_directory_that_the_code_names_is_locked_without_a_file_in_it_being_open`

**Review.** A reviewer ran two jobs in temporary directories on a local disk, with a forked pool and a subprocess after each, and then a third job. Nothing failed. No network file system was tried.

**Cost.** On a network file system, another host may not see that lock. A directory from `--dir` or of Blockwork's choice still has the file, so remove it after the program has exited.
