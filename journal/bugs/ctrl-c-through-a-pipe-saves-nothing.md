# Ctrl-C on `job 2>&1 | tee log` killed the launcher before it had saved

Group: scripts. Kind: crash. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The status was 141, and often nothing was committed.

**Cause.** Ctrl-C ends `tee` too, and the launcher's next line raised SIGPIPE.

**Fix.** SIGPIPE is ignored while the stop signals are caught, and from a request to stop on. `bw.census`, and a Python worker's standard streams, likewise pass over what they cannot print.

**Test.** `test_launcher.py::test_ctrl_c_saves_although_it_has_ended_the_reader_of_the_messages`, and `test_stopping_scripts.py::test_callbacks_that_print_to_a_reader_that_has_gone_do_not_cost_the_commit`

**Cost.** None.
