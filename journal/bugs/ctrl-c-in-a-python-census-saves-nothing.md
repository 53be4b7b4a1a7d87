# Ctrl-C in a script's `bw.census` saved nothing

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** There was a traceback, no commit and no command.

**Cause.** KeyboardInterrupt ended Python, and the census with it.

**Fix.** Outside notebooks, SIGINT is passed on to the census as SIGTERM is.

**Test.** `test_stopping_scripts.py::test_a_census_saves_when_it_is_stopped_and_keeps_what_it_has_saved`

**Cost.** None.
