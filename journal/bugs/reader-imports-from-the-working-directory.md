# The reader of a remote array imported a module from the working directory

Group: security. Kind: security. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** From Python 3.13 on, it ran `./linecache.py`.

**Cause.** It was started with `-c` and without `-P`.

**Fix.** It is started with `-P`.

**Test.** `test_working_directory.py::test_the_reader_starts_without_it_on_its_path`

**Cost.** None.
