# A script that was resumed between two jobs read another run's output

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** Under Slurm it printed the answer of a run that had used the same path meanwhile, with status 0.

**Cause.** The latest job's saved result was taken without a look at its outputs, as if only this program could replace them.

**Fix.** Every job that a machine passes without running it has its outputs compared with the ledger's summaries, before that machine may lead. One that has been replaced is refused.

**Test.** `test_between_jobs.py::test_a_resume_between_jobs_does_not_read_another_runs_output`

**Review.** A reviewer took the ledger away too, and [got the other run's answer](resume-without-its-ledger-reads-another-runs-output.md). With the ledger silent, [Ctrl-C was ignored](ctrl-c-is-ignored-while-a-finished-jobs-ledger-is-silent.md). A script that edits its last job's output in place, and is stopped after that, is now refused until the file is moved away.

**Cost.** A script that edits its last output, and is stopped after that, is refused until the file is moved away.
