# One machine refused a finished job, and the others went on from its result

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, on three nodes and under Slurm.

**How it showed.** Each block of job 1 read its own file. The script was stopped in job 2, and one file was corrected. Only the machine that had read it refused the resume. The others finished on the old result, with status 0.

**Cause.** [A refusal was reported](one-machine-refuses-and-the-rest-mix-old-and-new.md) only for a job that had not finished.

**Fix.** The machine reports the change beside the ledger of the job that was stopped, where the others look for reports, and withdraws it when it next gets that far.
That needs a Python job, and a later one that has begun. [The rest is open](a-finished-job-is-refused-only-where-its-file-was-read.md).

**Test.** `test_resuming_on_nodes.py::test_a_change_that_one_machine_had_read_is_right_or_refused_on_each`

**Review.** A reviewer brought a machine back to a script that had never stopped. [That stopped it](a-returning-machine-stops-a-script-for-a-later-change.md), which is fixed.

**Cost.** A machine that returns to a resumed script stops it, if it and the others find a file changed that a job of an earlier launch had read. The saved work is kept.
