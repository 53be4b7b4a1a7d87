# On NFS, a file that is renamed to an output's name in the last moment is replaced

Group: output. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes of output, with a library that takes the flags of a rename away.

**How it showed.** The census exited with 0, and the file was gone.

**Cause.** NFS can neither exchange two names nor rename on a condition. The file must arrive between two consecutive calls of the writer.

**Fix.** The writer gives its draft the name by a hard link, which fails if the name is taken. It then moves what is there into its attempt, and tries again. Whatever it had not checked is [kept](death-before-a-lent-output-is-kept.md) as `displaced-*`.

**Test.** `test_publishing.py::test_so_is_a_file_that_is_saved_in_that_moment[last-0]` and `[last-1]`. No real NFS was tried.

**Review.** A reviewer killed the writer while the name was vacant. If the resume then failed, [the earlier file was lost](death-while-the-name-is-vacant-loses-the-earlier-output.md), which was mended. After that, on two machines, the other took over from a writer that was killed or paused there, and the late one changed nothing.

**Cost.** On such a file system the name has no file between two calls, as was already so for a Zarr store. After a death there, the other replica or a resume writes it.
A file system that has no hard links either still has the gap, if the name was vacant a call earlier.
