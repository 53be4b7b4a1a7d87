# A file that was saved between the last check and the rename was replaced

Group: output. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes of output, by renaming a file to the output's name from inside the writer's own call.

**How it showed.** The census exited with 0, and the file was gone.

**Cause.** A single file took its name by a plain rename.

**Fix.** It exchanges the two names, as a store does, and keeps what it had not checked as `displaced-*`. Where names cannot be exchanged, it first links to what is there, which leaves [a shorter moment](file-saved-on-nfs-just-before-the-rename.md).

**Test.** `test_publishing.py::test_so_is_a_file_that_is_saved_in_that_moment`

**Cost.** Up to three more system calls.
