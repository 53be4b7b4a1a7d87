# The trials of a C++ job still run callbacks of committed rounds

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The reviewer who [checked the promises a third time](../reviews/promises-third-check.md). It is what remains of [an earlier bug](a-resume-runs-callbacks-of-committed-rounds-again.md).

**How it showed.** Promise 27 says that no member runs a committed round again. A resume ran the callback of round 1 again, long after its commit, and its `mkdir`, `symlink`, `link` and `chmod` took effect again. No answer was wrong.

**Cause.** A resume, and a machine that returns, runs the local steps of a few blocks again, to see whether [a captured value has changed](resume-mixes-two-values-captured-in-cpp.md). So does each launch, to learn what to expect.
No state from such a trial enters the job. But its guard (`runtime/file_guard.cpp`) is a list of system calls, and allows the rest.

**Attempts.** In a trial, the calls that make a folder, a link or a pipe, or change a file's mode, owner, times or extended attributes, were made to seem to succeed and do nothing. That ended the effects above,
but [could give a wrong answer](a-trial-does-not-find-the-link-that-it-made.md), and was undone. The promise as worded would have stayed broken, because the callback still runs. What it reads from a named pipe is gone, as the test shows. By reading, it can also use System V queues, locks and `ioctl`;
on a resume it can change shared memory that is in no file, and use the network if the job's declared input is remote; and without seccomp no system call is guarded.
No list can close this: a read that takes from a queue is the same call as one that a callback needs for its answer. And only running a C++ lambda shows what it captures.
Without the trials a resume would mix two captured values again. That is a wrong answer, and worse, so they stay.

**Fix.** [Saved work now belongs to one launch](../launches.md): there are no trials outside `--check`.

**Test.** `test_identity.py::test_a_callback_of_a_committed_round_has_no_effect_on_a_resume`.
