# A resumed script waited for a finished job's ledger without a word, and ignored Ctrl-C

Group: scripts. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of [the check of a finished job's outputs](resume-between-jobs-reads-another-runs-output.md), by resuming a node while etcd was down.

**How it showed.** The script printed nothing, and was still there 12 s after SIGINT.

**Cause.** The waits for the outputs' summaries and for the result's holders looked at no signal, and Python's handler cannot run during them.

**Fix.** They go through `wait_for_ledger`, which says what it waits for, and names the resume after a signal.

**Test.** `test_stopping_scripts.py::test_ctrl_c_ends_a_wait_for_the_ledger_of_a_finished_job`

**Cost.** None.
