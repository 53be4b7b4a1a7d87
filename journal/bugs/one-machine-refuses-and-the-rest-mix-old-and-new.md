# One machine refused a resume, and the others mixed old and new

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, by correcting one block's own file between a stop and a resume on separate machines.

**How it showed.** Only the machine that had that block refused. The others took it for dead, moved its blocks, read the new file, and gave an answer from both versions with status 0.

**Cause.** Each host notes only what its own workers have read, and its refusal told nobody.

**Fix.** It now reports the change beside the ledger (`launcher/objections.cpp`). The other launchers read the reports before they start, until their first commit, while a machine is missing, and before they write an output, and stop with status 2.
The machine withdraws its report when it finds the file restored; `--unchanged` and `--from-start` withdraw all. A library or a package is not reported, since each machine compares its own.
A machine that is [absent from the resume](resume-mixes-what-a-callback-looks-up.md) still compares nothing. One that reports late may find that the others have
committed work on the new file. They then refuse the restored one, and the job must start from the start.

**Test.** `test_resuming_on_nodes.py::test_a_change_that_one_machine_had_read_is_right_or_refused_on_each`.

**Review.** The script that first showed the bug passes. A reviewer brought a machine back to a running job with another environment. [That stopped the sound job](one-machines-view-stops-a-sound-job.md), which is fixed for Python, and [for C++](a-report-that-cannot-be-examined-stops-a-sound-job.md).

**Cost.** The ledger has new registers, `change-N`. Up to 32 launchers read one twice a second at those times. A resume waits up to 10 s for a report to be withdrawn. A machine that returns to a running job and finds such a file changed now stops the job.
