# SIGTERM as a script's census started named no command that resumes

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the promises, with seed 490058 of `tests/soak/promises.sh`.

**How it showed.** The script said only that "the census was ended by a signal", though four finished jobs were there to resume. Nothing was lost.

**Cause.** The script passes the signal on to the census, which has no handler until it has inspected its input.

**Fix.** If the census dies of a signal after the script was asked to stop, the script names the command itself.

**Test.** `test_stopping_scripts.py::test_sigterm_while_a_census_inspects_its_input_ends_a_script_that_resumes`

**Review.** A reviewer ran the first case again, and it passed. No other trigger was tried.

**Cost.** None.
