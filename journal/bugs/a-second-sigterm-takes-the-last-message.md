# A second SIGTERM kills a census that has just stopped waiting for its ledger

Group: scripts. Kind: broken promise. Rank: 3. State: open.

**Found by.** Reading the handlers of signals. It breaks promise 60.

**How it showed.** A resumed node waited for a ledger that did not answer. One SIGTERM ended the wait, and a second killed the process before it had said so. A job of one's own in C++ did not show it.

**Cause.** The handler stays until the last message only once a launch has begun, and the census asks the ledger before that.

**To avoid it.** Send one signal. Nothing is lost either way.

**Test.** `test_known_issues.py::test_a_second_sigterm_does_not_kill_a_census_that_has_stopped_waiting_for_the_ledger`, which is expected to fail.
