# The printed command failed below a folder with a space in its name

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** It could not be pasted into a shell.

**Cause.** Each message made its own command, without quotes.

**Fix.** `command_on` makes them all, and quotes.

**Test.** `test_sweeps.py::test_the_printed_command_can_be_pasted_whatever_the_directory_is_called`

**Cost.** None.
