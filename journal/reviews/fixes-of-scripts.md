# A review of the fixes for stopping and resuming scripts

A reviewer who wrote none of them attacked 719fb42c and b804def1, at a30fa848. The earlier commits were read, and tried only by their reproducers.

**Finds.** Three, all fixed: [a wrong answer without the ledger](../bugs/resume-without-its-ledger-reads-another-runs-output.md),
[a wait that ignored Ctrl-C](../bugs/ctrl-c-is-ignored-while-a-finished-jobs-ledger-is-silent.md), and [a census that counted one twice](../bugs/census-counts-a-ctrl-c-that-was-passed-on-twice.md).
The one listed bug that was still open, [Ctrl-C while a store is silent](../bugs/interrupt-is-ignored-while-an-object-store-is-silent.md), is fixed too. Nobody else has attacked these four fixes.

**What held.** Under Slurm, a resume repeated 1 MB with zero bytes that `finish` had printed, and a child's line, in their places.
A `--from-start` that was stopped before its first job named itself, and both it and a plain resume then did what they say.

**Reproducers.** 36 of the 37 for the 33 listed bugs gave 0, and the last does now. Of the 20 of the reviewer of the operator's tools, 19 gave 0; the other is
[still open](../bugs/restored-backup-cannot-be-resumed.md). Each listed bug has a page, and each test that a page names exists. Two pages described code that had changed since, and were corrected.

**Changed tests.** All are as strict as before.

- `test_security.py` lets the group read `epoch-record`, which is a copy of the record as `last-record` is.
- Two tests in `test_several_jobs.py` have more cases, and one expects the new wording of the same refusal.
- The other changed lines are imports, a parameter with its old default, and the simulator's calls of changed functions.

**Leads.**

- `timeout -s INT` sends SIGINT twice, which counts as impatience. By reading, so does a Ctrl-C that a wrapper passes on as SIGINT to a script in `bw.census`. [Fixed](../bugs/timeout-stops-a-job-without-saving.md), for a parent in the job's process group.
- A resume was refused after `chmod a-w` on an earlier job's output that a later job reads, presumably for its time of change, as after a restore. [Fixed](../bugs/restored-backup-cannot-be-resumed.md).
- On separate machines, a script that has edited its last job's output in place is refused until that file is moved away.
- A ledger that has gone back to before a job's publication still gives no summaries, so that job's outputs are not checked. It was real, and is [fixed](../bugs/a-wrong-ledger-passes-another-runs-output.md).
- A program on local machines held no lock between its jobs. [Fixed](../bugs/a-program-is-resumed-while-it-runs-between-jobs.md).
