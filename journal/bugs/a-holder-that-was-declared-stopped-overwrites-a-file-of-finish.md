# A holder that the user has declared stopped can still overwrite a file of `finish`

Group: commits. Kind: wrong answer. Rank: 4. State: open.

**Found by.** Reading the code.

**How it showed.** Every holder of a result stalls inside the program's own `finish`, and the job is computed again with a different result. It stops, and asks the user to resume once those machines are surely stopped.
The user resumes although one is only stalled. The job writes its file and exits with 0. The holder wakes, writes the old result over the file, and exits with 1, saying that its result was withdrawn.
A launch that is killed between the new result and that request leaves the user unwarned too.

**Cause.** A process that wakes goes on in the user's code, which may write anywhere. No code of Blockwork runs before it does.

**Attempts.** Three ways were weighed, and none was built.

- A thread could end the launcher once its lease has lapsed. It wakes at the same moment as `finish`, and a write that is already in the kernel or on its way to a file server lands anyway.
- The job could give `finish` the old result again. But that is on the silent machines, and if it could be had, nothing would have been computed again.
- The job could refuse every resume. Then a machine that has really died would cost all of the job's work, and a new job could be overwritten in the same way.

**To avoid it.** Stop the old machines before you resume, or write the file with `write_by_rename`, which is fenced.

**Test.** `test_stalled_finish.py::test_a_holder_that_was_declared_stopped_leaves_the_file_of_finish_alone`, which is expected to fail.
