# A holder that the user has declared stopped can still overwrite a file of `finish`

Group: commits. Kind: wrong answer. Rank: 4. State: no fix is possible.

**Found by.** Reading the code.

**How it showed.** Every holder of a result stalls inside the program's own `finish`, and the job is computed again with a different result. It stops, and names those machines.
The user gives `blockwork resume --stopped NAME`, although that one is only stalled. The job writes its file and exits with 0. The holder wakes, writes the old result over the file, and exits with 1, saying that its result was withdrawn.

**Cause.** A process that wakes goes on in the user's code, which may write anywhere. No code of Blockwork runs before it does.

**Why no fix is possible.** The cases in which [the user had not been asked](a-resume-after-a-kill-is-taken-for-the-word-that-a-holder-is-stopped.md), or [had only resumed again](a-second-resume-is-taken-for-the-word-that-a-holder-is-stopped.md), are fixed. What is left takes a false word, and has no fix that lets the job finish:

1. Take two runs that are alike up to the resume. In one the holder is dead. In the other it is stalled just before a `write` of the user's own. It sends nothing in either, so the new machines must act alike in both.
2. They cannot give `finish` the old result, which only that holder has. So they give it the new one, or none.
3. If they give it none, a real death costs the whole job. The user must then start a new job, whose file the holder can overwrite just the same.
4. If they give it the new one, the holder's next instruction overwrites the file, perhaps long after all other processes have ended.

So only the holder's own machine could prevent the write. A thread that watches its lease wakes no sooner than `finish` does.
A timer of the kernel that sends SIGKILL would end a stopped process, and pass the test below. But it stands still in a paused virtual machine, cannot recall a write that is on its way to a file server, and would kill the script of a user who has only pressed Ctrl-Z. It was not built.

**The default.** The job refuses, until the user has named each such machine.

**To avoid it.** Stop the old machines before you say so, or write the file with `write_by_rename`, in C++ or in Python, which is fenced.

**Test.** `test_stalled_finish.py::test_a_holder_that_was_declared_stopped_leaves_the_file_of_finish_alone`, which is expected to fail.
