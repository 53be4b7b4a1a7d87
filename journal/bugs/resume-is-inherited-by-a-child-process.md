# A `blockwork` command that a resumed script ran was refused

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** So such a script could never be resumed.

**Cause.** The child found the script's directory in its environment, and took it for its own.

**Fix.** The handover names the process that the directory is for.

**Test.** `test_resuming_scripts.py::test_the_printed_command_goes_on_from_the_commit`

**Cost.** None.
