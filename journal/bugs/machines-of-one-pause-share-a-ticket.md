# Machines that were started during one pause count as one launch

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of the core.

**How it showed.** The first launch had died. One machine was started, a setting was edited, another was started, and `blockwork restart` was given. Half of the blocks had each setting, with status 0.

**Cause.** Tickets did not change while the job waited for the word, so that machines could be resumed one after another. Nor did they change in any other pause, in which nobody is admitted.

**Fix.** [Late processes share a ticket only if the job has neither admitted one, run nor been paused between their commands](../launches.md#evidence).

**Test.** `test_launch_members.py::test_two_machines_that_come_during_a_pause_do_not_share_the_work_after_a_restart`, and the planted bug `make-one-launch-of-all-late-processes`.

**Cost.** After such a `restart`, usually one machine computes. Stopping all and resuming them with `--from-start` puts all to work.
