# One Ctrl-C sometimes counted as two, so a census in Python saved nothing

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, when `test_stopping_scripts.py::test_a_census_saves_when_it_is_stopped_and_keeps_what_it_has_saved` failed on a busy host, in 2 of 18 runs.

**How it showed.** The census said "saving before it stops", and ended at once with no round saved.

**Cause.** The census gets SIGINT from the terminal, and SIGTERM from the script, which passes the request on. If SIGTERM is handled first, SIGINT counts as a second request.
That order was inferred from the log, which rules out the other reasons to stop at once.

**Fix.** A process counts its parent's signals apart from all others, and takes the greater count.

**Test.** `test_stopping_scripts.py::test_one_ctrl_c_saves_also_if_a_parent_passes_it_on_first`

**Review.** A reviewer sent the two signals to a script in `bw.census`, and [it still counted two](census-counts-a-ctrl-c-that-was-passed-on-twice.md). `timeout -s INT` sends SIGINT twice itself, and so may still end a job at once; its default, SIGTERM, does not count twice.

**Cost.** After a SIGTERM from its own parent, such as the shell's `kill`, it takes two Ctrl-Cs to quit at once.
