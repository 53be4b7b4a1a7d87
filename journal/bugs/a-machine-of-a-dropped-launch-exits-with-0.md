# A machine of a dropped launch exits with 0

Group: identity. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of the record of requests. It breaks promise 183.

**How it showed.** Without `--jobs-dir`, a machine was stalled while the others ran `resume --from-start` to its end. When it woke, it exited with 0 and not with 1. The output was that of the new launch.

**Cause.** Only the node refused the record of a later start. The launcher could read that record first, and take its outcome.

**Fix.** The launcher refuses the outcome of a later start than the one that it first saw.

**Test.** `test_naming_the_cause.py::test_a_machine_that_wakes_after_a_later_start_has_ended_exits_with_1`.

**Cost.** None.
