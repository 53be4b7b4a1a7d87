# A resume of a C++ job runs callbacks of committed rounds again

Group: identity. Kind: broken promise. Rank: 3. State: open.

**Found by.** The reviewer who checked the promises, with `tests/audit/trials.py`. [The samples of C++ callbacks](resume-mixes-two-values-captured-in-cpp.md) brought it.

**How it showed.** Promise 27 says that no member runs a committed round again. Callbacks of such rounds ran again in all eight jobs that record them, so `tests/soak/audit.sh` fails.
In the five that were examined, each such process ran at most two pairs of a round and a block. No answer was wrong.

**Cause.** A resume, and a machine that returns, tries each sampled step in a process of its own (`runtime/step_samples.cpp`), to see whether a captured value has changed. The trial's states are dropped, and it may not overwrite a file.
But it may append to one, or send to a server, so what a callback does outside the job can happen again. With `--unchanged`, which drops the samples untried, the test below passes.

**Attempts.** None yet. Without the trial, a resume would mix two captured values again, which is a wrong answer, and worse.

**To avoid it.** Let callbacks do nothing outside the job that must not be repeated. If nothing has changed, use `blockwork resume --unchanged DIR`, or set `BLOCKWORK_UNCHANGED=1` for `blockwork node`.

**Test.** `test_identity.py::test_a_resume_runs_no_callback_of_a_committed_round`, which is expected to fail.
