# A resume whose ledger was absent went on with another run's output

Group: scripts. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the check of a finished job's outputs](resume-between-jobs-reads-another-runs-output.md), by moving the ledger away.

**How it showed.** Nodes with `--jobs-dir` were stopped after a job, and another run replaced its output. The resume printed 0 for 64, with status 0.

**Cause.** A ledger without a record gave no summaries, and so no output was checked.

**Fix.** A job that has outputs is not passed unless its ledger holds a run. The message names both remedies: the right ledger, or `--from-start`.

**Test.** `test_between_jobs.py::test_nor_does_it_go_past_an_output_without_the_ledger_that_describes_it`

**Cost.** Such a resume is refused even if the file is the right one, since nothing can tell.
