# A second SIGTERM killed a census that had just stopped waiting for its ledger

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Reading the handlers of signals. It breaks promise 60.

**How it showed.** A resumed node waited for a ledger that did not answer. One SIGTERM ended the wait, and a second killed the process before it had said so. A job of one's own in C++ did not show it.

**Cause.** The handler stayed until the last message only once a launch had begun, and the census asks the ledger before that.

**Fix.** Every `StopSignals` that has counted a signal now leaves the handler of the last words behind, where it would have put back the default action. A further SIGTERM or SIGUSR1 gives the process one second to print its own message, and then ends it with status 1.
Ignoring that signal would have been simpler, but a script that catches the error and goes on could then never be stopped.

**Test.** `test_grace.py::test_a_second_sigterm_does_not_kill_a_census_that_has_stopped_waiting_for_the_ledger`.
