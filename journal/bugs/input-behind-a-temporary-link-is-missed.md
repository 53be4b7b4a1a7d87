# Input behind a temporary link was missed, or had an unchanged job refused

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A callback linked its input into a folder for one run of a program, and removed that afterwards. The input was changed. The resume used both values, with status 0. If Python read or listed it through a symbolic link, even the unchanged job was refused.

**Cause.** Only the link's path was noted, and that was gone. A hard link gives the file a new time of change, so the job seemed to have made it.

**Fix.** What lies behind a link that the script or the job has made is noted by its real path. The hooks log that too, for when the link is gone. `os.link` notes its source first. A hard link by another program is [still missed](resume-mixes-what-a-callback-looks-up.md).

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer turned a lasting link to another file. [That was missed if their times were equal](a-path-leads-to-another-file-and-resume-misses-it.md), which is fixed.

**Cost.** One `readlink` for each file that compiled code opens for reading, and an `lstat` of each folder on the way to a noted file.
