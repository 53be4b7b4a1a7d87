# A census in Python saved nothing if one Ctrl-C reached the script as SIGTERM first

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for other jobs](one-ctrl-c-counts-twice.md), by sending the script the same two signals.

**How it showed.** The census said "saving before it stops", and ended at once with no round saved.

**Cause.** The script passed on any second signal as it was, so the census got both SIGTERM and SIGINT from its parent.

**Fix.** The script passes on SIGINT only when it gets that for the second time.

**Test.** `test_stopping_scripts.py::test_nor_does_a_census_count_it_twice`

**Cost.** After a SIGTERM it takes two Ctrl-Cs to quit at once.
