# Notes that could not be read passed for none

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Superseded.** The code that this page describes has been deleted, since [saved work now belongs to one launch](../launches.md).

**Found by.** A reviewer, in [the seventh check of the promises](../reviews/promises-seventh-check.md).

**How it showed.** A file that callbacks had read was edited, and one read of `noted-dependencies` failed with EIO as the job was resumed. The resume mixed old and new, with status 0.

**Cause.** `read_file` ended at an error as it does at the end of a file, and a file that could not be opened counted as empty.

**Fix.** `read_file` gives nothing after an error. A launch that would go on from earlier work is refused if its notes are there and cannot be read.

**Test.** `test_resuming.py::test_the_users_word_covers_one_launch`

**Cost.** If the notes are unreadable for good, the resume needs `--unchanged`.

**Review.** Its test passed five times on two busy cores. A reviewer read the change, and tried no other trigger.
