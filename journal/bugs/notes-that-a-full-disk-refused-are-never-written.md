# Notes that a full disk had refused were never written

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the seventh check of the promises](../reviews/promises-seventh-check.md).

**How it showed.** The job's disk was full for three seconds, in which callbacks first read some files. The job went on, made commits and was stopped. One of the files was edited.
The resume mixed old and new, with status 0.

**Cause.** A worker kept the notes that it could not write for its next note. If callbacks read nothing new, none came.

**Fix.** A worker writes what it has kept before it says that its blocks are saved, or finished. If the disk still refuses, `AllSaved` says so, and the node takes that for a failed write of its store.
So no state is committed without its notes, and the job goes on as on any full disk.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused` and `test_nothing_is_committed_while_the_notes_cannot_be_written` (deleted with the watchers, which it tested)

**Cost.** One more field in a message from a worker to its own node. A disk with room for states but none for notes counts as full.

**Review.** With notes refused for good, jobs on one to three machines ended with the right answer, also with a table to write. Stopped ones resumed from before the first read, and gave the new answer.
On a disk that was really full and then freed, jobs ended, and a resume after an edit was refused. [A job that ends without its notes](a-job-that-ends-without-its-notes-gives-its-old-result.md) was still a gap.
By reading, a shard that has not changed stays held although its notes are lacking. Two jobs with such a shard committed nothing after the first read.
