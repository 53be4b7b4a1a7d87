# Python ignores Ctrl-C for up to 45 s while an object store does not answer

Group: scripts. Kind: broken promise. Rank: 3. State: open.

**How it showed.** With a wrong endpoint, Ctrl-C and a notebook's stop button had no effect, for a ledger, an output and `bw.open`. Nothing is lost.

**Cause.** The client repeats its requests without letting Python look at its signals.

**Attempts.** None yet. `Patience::while_waiting` could call Python's check, but some of these waits are on other threads or in forked children, and several callers swallow exceptions.

**To avoid it.** Wait for the 45 s, or end the script with SIGTERM.

**Test.** `test_resuming_scripts.py::test_ctrl_c_ends_a_wait_for_an_object_store`

**Cost.** None.
