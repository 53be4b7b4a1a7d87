# Ctrl-C on `job 2>&1 | tee log` killed the launcher before it had saved

Group: scripts. Kind: crash. Rank: 1. State: fixed.

**How it showed.** The status was 141, and often nothing was committed.

**Cause.** Ctrl-C ends `tee` too, and the launcher's next line raised SIGPIPE.

**Fix.** SIGPIPE is ignored while the stop signals are caught, and from a request to stop on. `bw.census` likewise passes over a line that it cannot print. A callback that prints to the broken pipe still raises in Python.

**Test.** `test_launcher.py::test_ctrl_c_saves_although_it_has_ended_the_reader_of_the_messages`

**Cost.** None.
