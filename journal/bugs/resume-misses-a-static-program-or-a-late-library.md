# A resume missed a rebuilt static program, and another version of a library that a callback loads

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** The developer of the watch on [what a callback looks up](resume-mixes-what-a-callback-looks-up.md), which left them.

**How it showed.** Callbacks ran a statically linked model, which was rebuilt between a stop and a resume. Or they called `ctypes.CDLL("libgain.so")`, and `LD_LIBRARY_PATH` now led to another version. The resume used both, with status 0.

**Cause.** Each program reported itself through the preloaded hooks, which a static one does not load. A library that was loaded late counted by its path, where the old version still lay.

**Fix.** The worker notes each program that it starts, and the hooks note those that a shell starts. A library that a callback asks for by its bare name, and gets from `LD_LIBRARY_PATH`, is looked up there again, as a program is in `PATH`.
What a static program reads is [still not seen](resume-mixes-what-a-callback-looks-up.md).

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`.

**Review.** A reviewer started programs from a thread with a small stack, and under GCC's sanitizers. Only [a signal handler's stack was too small](the-hooks-of-getenv-and-execve-change-a-program.md). The search for a library was read, and not attacked.

**Cost.** The worker searches `PATH` once more for each program that it starts.
