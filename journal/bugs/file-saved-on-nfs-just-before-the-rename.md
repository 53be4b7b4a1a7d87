# On NFS, a file that is renamed to an output's name in the last moment is replaced

Group: output. Kind: lost data. Rank: 3. State: open.

**Found by.** A tester of the fixes of output, with a library that takes the flags of a rename away.

**How it showed.** The census exited with 0, and the file was gone.

**Cause.** NFS can neither exchange two names nor rename on a condition. The file must arrive between two consecutive calls of the writer.

**Attempts.** The writer [links to what is there](file-saved-just-before-the-rename-is-replaced.md) just before. Moving it away first, and then linking the draft to the name, would close the gap. But then every replacement would have a moment without any file, and a death in it would leave none.

**To avoid it.** Save nothing under the name of a running job's output.

**Test.** `test_publishing.py::test_so_is_a_file_that_is_saved_in_that_moment[last]`

**Cost.** None.
