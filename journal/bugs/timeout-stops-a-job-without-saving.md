# `timeout -s INT` stopped a job without saving

Group: scripts. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for scripts.

**How it showed.** The job ended at once, as after a second Ctrl-C, and lost its work since the last commit.

**Cause.** `timeout` sends a signal to its child, and then to the process group that it shares with it. That counted as two requests.

**Fix.** A SIGINT from a parent in the job's own process group does not count within a second of the last. A script in `bw.census` cannot tell who sent one, and goes by the group and the time.

**Test.** `test_stopping_scripts.py::test_a_signal_that_timeout_sends_twice_is_one_request`

**Review.** A reviewer stopped the drill three times with the real `timeout -s INT`, and it saved each time. The change to `bw.census` was only read.

**Cost.** If a shell script has started a script that is in `bw.census`, a second Ctrl-C counts only after a second.
