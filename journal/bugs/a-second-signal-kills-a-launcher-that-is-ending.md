# A second signal kills a launcher that is ending, before it names the resume

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The reviewer who made [the audit of 0.1.0](../reviews/audit-of-0.1.0.md), after a reproducer that sends SIGTERM twice had failed to set up its case.

**How it showed.** A job was sent SIGTERM, and again as soon as it had logged that it stopped. In 8 of 8 tries its launcher died of the signal, with "saving before it stops" as its last line.
Promise 60 says that it ends with status 1, and names the command that resumes it.

**Cause.** The signal has its default action again once the error has left the scope of `LastWords` (`launcher/launch.cpp`). The error is printed only after that.

**Fix.** Once a stop has been asked for, the handler of `LastWords` stays. A later signal then names the command and exits with 1. Ignoring it instead would make a program
that catches the error deaf to SIGTERM.

**Test.** `test_launcher.py::test_a_signal_that_comes_as_the_launcher_ends_does_not_kill_it`.
