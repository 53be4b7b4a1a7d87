# A job that started with one of its machines did not save input that is not re-readable

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The reviewer who checked the promises, with `tests/audit/local_series.py`, in which two machines that had been refused each began the next job alone.

**How it showed.** [Promise 29](../../docs/promise-list.md) says that such input is saved on two machines before the first round. These jobs ran without a commit, and loaded the input again whenever they lost their workers.
One node with `--machines 2` did the same: it ran 352 rounds with no commit, and loaded all 30 blocks a second time when its two workers were killed.
No wrong answer was seen. But a source that can be read only once would be gone, or give other values, at the second load.

**Cause.** `may_start` let a job begin 10 s after the last arrival, however few had come. With one disk nothing can be saved, and the job went on without the commit of its input.

**Fix.** Such a job loads nothing until two of its machines take replicas. It is paused meanwhile, and says why. A coordinator that waits so counts as a side, so that two machines that cannot reach it take its role.

A job that loses all disks but one while it is loading still goes on, and saves as soon as it has two again. Its input has left the source by then, so a wait would protect nothing, and one death would stop a job of two machines (promise 7). That is [an open bug](a-lone-survivor-runs-on-input-with-no-second-copy.md).

**Test.** `test_node.py::test_a_machine_that_starts_alone_runs_no_round_on_unsaved_input`. The simulator's `pauses.cpp` allows this pause to last only while no two machines with working stores reach each other and the ledger.

**Review.** A reviewer found two jobs that now waited without end, and mended both: [a script after a death between its jobs](a-death-between-two-jobs-stops-a-script.md), and [two machines that are cut off from a third](waiting-coordinator-keeps-out-two-that-could-begin.md).
[Two ways around the wait](input-is-still-loaded-where-it-cannot-be-saved.md) were fixed later. Two local machines finished after `--kill` or `--freeze` in round 0.

**Cost.** Such a job no longer runs if only one of its machines ever comes. The coordinator's status has one more field.
