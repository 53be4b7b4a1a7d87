# A resume missed that a path led to another file than before

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes of [the third search](../reviews/third-search-of-identity.md).

**How it showed.** The script changed to the directory that its settings named, and callbacks opened a relative path. Or a link was turned to a file of the same size that was written in the same tick of the clock. The resume used both files, with status 0.

**Cause.** A file was noted by its absolute path, and was taken to be untouched by its size and times alone.

**Fix.** Each launch notes its working directory, and a file beneath an earlier one is also compared with its namesake beneath the present one. Times count only for the same inode or the same real path.
Folders and absent files are still compared only where they were.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer resumed from other directories, under an empty environment, and after `python -c` and IPython's `%run`: all went on. Two nodes ran in two directories. [A namelist in a new directory](a-namelist-in-a-new-working-directory-refuses-a-resume.md) was refused.

**Cost.** In another directory, a namesake that differs refuses the resume even if the callback used the absolute path.
