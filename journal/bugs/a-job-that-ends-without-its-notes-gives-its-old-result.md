# A job that ends without its notes gives its old result after a change

Group: identity. Kind: wrong answer. Rank: 3. State: open.

**Found by.** A reviewer, who tried to break [the fix for refused notes](notes-that-a-full-disk-refused-are-never-written.md).

**How it showed.** A worker could write no note from its first read of a file to the job's end, because of its limit on the size of a file. The job ended with the right answer.
The file was edited, and a resume gave the old answer with status 0 (promises 6 and 92). On one, two and three machines that shared a disk which was really full, and later freed, the notes were written and the resume was refused.

**Cause.** A commit waits for the notes, but the job's result does not.

**Attempts.** None was built. To hold the result back would pause such a job for as long as the notes are refused, although its answer is right.
One fix is left to try: to record with the result that notes are lacking, and refuse to give it a second time.

**To avoid it.** Declare the file in `load(..., rereadable=)`, or use `--from-start` after a change.

**Test.** `test_resuming.py::test_nor_is_a_result_given_again_if_its_notes_were_never_written`, which is expected to fail.
