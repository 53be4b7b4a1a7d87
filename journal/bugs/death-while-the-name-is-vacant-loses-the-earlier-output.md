# On NFS, a death between two renames lost the earlier output

Group: output. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that vacates a file's name](file-saved-on-nfs-just-before-the-rename.md), which brought it for single files. A Zarr store had it before.

**How it showed.** The writer was killed just after it had moved the earlier catalog away, and the resume found the disk full. Neither catalog was left, even in the staging area.

**Cause.** The earlier output lay in the dead writer's attempt, noted as expendable. The resume emptied that attempt before it had written anything.

**Fix.** Whoever empties an attempt first puts the earlier output back, if its name is vacant, and leaves the attempt if that fails.

**Test.** `test_publishing.py::test_the_earlier_output_outlasts_a_death_while_its_name_is_vacant`. No real NFS was tried.

**Cost.** None. From the death until the takeover or the resume, the earlier output is still only in the staging area.
