# A machine that is paused inside `compute(append_dim=)` quits, with false advice

Group: scripts. Kind: broken promise. Rank: 4. State: open.

**Found by.** An independent check of outputs. It breaks promises 37 and 55.

**How it showed.** One of two machines was paused while it waited for the leader to go on. That made two more appends. The first woke, and exited with 1, since the record "is no longer what this call wrote; move it away and resume". The other finished the script, and the record was right.

**Cause.** A machine that has fallen behind checks its job's output. The note of a census tells that it has only been extended, but that of `compute` does not.

**What was tried.** Nothing. Such a machine would also have to cut back what its call returns, and would [leave at the next append](a-stalled-machine-reads-the-output-of-a-later-job.md) all the same.

**To avoid it.** Leave the record where it is, and give that machine its command again.

**Test.** `test_records_that_are_ahead.py::test_one_that_is_paused_inside_an_append_is_not_told_to_move_the_record`, which is expected to fail.
