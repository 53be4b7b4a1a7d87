# With an old or reused ledger, a resumed script read another run's output

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A script was killed between two jobs, and another run replaced the first one's output. If the ledger had been restored from a backup, or its path used by that run, the resume exited with 0 and the other run's sum.

**Cause.** [The check of a finished job's outputs](resume-without-its-ledger-reads-another-runs-output.md) took any record. One without a publication checked nothing, and another run's vouched for that run's file.

**Fix.** A saved result names its run. A ledger with another run, or without the publication, is refused as having gone back.

**Test.** `test_between_jobs.py::test_another_ledger_vouches_for_no_finished_jobs_output`

**Review.** A reviewer ran the first case again, and it no longer shows the bug. No sound ledger was refused in [113 runs of scripts under faults](stalled-leader-runs-the-scripts-end-too.md), all with a directory ledger.

**Cost.** A saved result has a new field. It is empty if the ledger was silent as the result was saved, and then only the publication is asked for.
