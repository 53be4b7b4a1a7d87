# A new run was given the results in an earlier run's `--jobs-dir`

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the operator's tasks. It broke promises 6, 70 and 92.

**How it showed.** A script of two jobs ended on three nodes. Its stores and ledger were deleted, a file that its callbacks read was changed, and the same commands were given. The first job was not run, and had the earlier run's result. With a directory ledger nothing ran, and all exited with 0.

**Cause.** A saved result was compared with the ledger only if the job had outputs. What a job has read is noted in the stores and the ledger, so without them nothing was compared.

**Fix.** A saved result counts only if its job's ledger holds the run that made it. The first job's is checked even if the program skips that job. Otherwise the machine exits with 2, and asks for a new `--jobs-dir`. A `resume`, whose store has the notes, still goes on if that ledger is empty, and fails if it holds another run.

**Test.** `test_between_jobs.py::test_a_new_run_is_not_given_the_results_in_an_old_jobs_dir`

**Review.** A reviewer ran the first case again, and it passed. Machines that joined a script between its jobs, in its second job, after its end and after a `--from-start` all exited with 0, with the ledger in a directory and in a bucket.

**Cost.** One read of the ledger for each finished job that a machine passes, and a wait if it is silent.
