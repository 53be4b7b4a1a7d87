# A script that was resumed between two jobs read another run's output

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** Under Slurm it printed the answer of a run that had used the same path meanwhile, with status 0.

**Cause.** The latest job's saved result was taken without a look at its outputs, as if only this program could replace them.

**Fix.** Every job that a machine passes without running it has its outputs compared with the ledger's summaries, before that machine may lead. One that has been replaced is refused.

**Test.** `test_resuming_scripts.py::test_a_resume_between_jobs_does_not_read_another_runs_output`

**Cost.** A script that edits its last output, and is stopped after that, is refused until the file is moved away.
