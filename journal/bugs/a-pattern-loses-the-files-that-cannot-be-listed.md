# A pattern leaves out the files that cannot be listed

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the recorded requests. It broke promises 88 and 203.

**How it showed.** With one year's folder closed to the analyst, the census and `bw.open` used 20 of 30 snapshots, with status 0. After one error in a listing, they used 818 of 1,100.

**Cause.** Python's `glob` passes over every error, and that of C over all but a folder that cannot be opened.

**Fix.** Both use one walk of our own, which refuses every error but absence. A wildcard does not match `lost+found`.

**Test.** `test_local_patterns.py::test_a_folder_that_cannot_be_read_is_not_left_out`.

**Cost.** A pattern that happens to match a colleague's closed folder is refused, and must be narrowed.
