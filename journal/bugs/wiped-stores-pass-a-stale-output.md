# Machines with wiped stores passed an old output although a file had changed

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A Python job on three nodes without `--jobs-dir` ended, the stores were deleted, and a file that `load` reads was changed. Given the same commands, all three exited with 0, and the output had the old rows.

**Cause.** The notes beside the ledger were compared only by a machine whose store had the job. A new store does not read the ledger before its node starts.

**Fix.** A machine that took no part in the run compares those notes before it points to the output. If the output is gone, the job is still computed again or refused, as before.

**Test.** `test_resuming_on_nodes.py::test_a_change_that_one_machine_had_read_is_right_or_refused_on_each`

**Review.** The first case passes. A late machine exits with 0 if the script writes the same file anew on each machine, or removes it after the job. If the script changes it after the job, that machine exits with 2, and with 0 after `--unchanged`.
A changed variable, and a program's last job under `--jobs-dir`, [still passed, and are mended](wiped-stores-pass-a-changed-variable-or-a-programs-last-job.md). Copies on separate disks, and wiped stores under Slurm, were not tried.

**Cost.** Such a machine reads the notes once. If it comes after the program itself has changed one of those files, it exits with 2.
