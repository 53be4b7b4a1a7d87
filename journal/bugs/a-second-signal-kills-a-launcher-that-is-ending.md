# A second signal kills a launcher that is ending, before it names the resume

Group: progress. Kind: broken promise. Rank: 3. State: open.

**Found by.** The reviewer who made [the last audit](../../docs/audit.md), after a reproducer that sends SIGTERM twice had failed to set up its case.

**How it showed.** A job was sent SIGTERM, and again as soon as it had logged that it stopped. In 8 of 8 tries its launcher died of the signal, with "saving before it stops" as its last line.
Promise 60 says that it ends with status 1, and names the command that resumes it.

**Cause.** The signal has its default action again once the error has left the scope of `LastWords` (`launcher/launch.cpp`). The error is printed only after that.

**Attempts.** None: it was found after the last fixes. Once a signal has come, the handler could stay until the message is out.

**To avoid it.** Signal once. `blockwork resume` with the job's directory goes on from the last commit.

**Test.** `test_launcher.py::test_a_signal_that_comes_as_the_launcher_ends_does_not_kill_it`, which is expected to fail.
