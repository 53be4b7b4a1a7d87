# A job that ended without its notes gave its old result after a change

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Superseded.** The code that this page describes has been deleted, since [saved work now belongs to one launch](../launches.md).

**Found by.** A reviewer, who tried to break [the fix for refused notes](notes-that-a-full-disk-refused-are-never-written.md).

**How it showed.** A worker could write no note from its first read of a file to the job's end, because of its limit on the size of a file. The job ended with the right answer.
The file was edited, and a resume gave the old answer with status 0 (promises 6 and 92). On one, two and three machines that shared a disk which was really full, and later freed, the notes were written and the resume was refused.

**Cause.** A commit waits for the notes, but the job's result does not.

**Fix.** A worker whose notes are still refused leaves an empty file, `noted-dependencies-lacking`, before it says that it has finished. If no file can be made, it renames one that is there.
The job gives its answer, but a resume on that host is refused until `--unchanged` or `--from-start` is given. To hold the result back would have paused a job whose answer is right.
The mark is the host's own, so [the other machines can still give the result](a-finished-job-is-refused-only-where-its-file-was-read.md). So can a host whose disk refused the rename too.

**Test.** `test_resuming.py::test_the_users_word_covers_one_launch`

**Cost.** The resume of such a job needs `--unchanged` even if nothing has changed.

**Review.** A reviewer saw it refuse rightly with three machines of two workers, and in a script of two jobs. `--from-start` clears the mark. The rename was not tried.
