# A resume of a C++ job repeats what callbacks of committed rounds append or send

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Superseded.** The code that this page describes has been deleted, since [saved work now belongs to one launch](../launches.md).

**Found by.** The reviewer who checked the promises, with `tests/audit/trials.py`. [The samples of C++ callbacks](resume-mixes-two-values-captured-in-cpp.md) brought it.

**How it showed.** Promise 27 says that no member runs a committed round again. Callbacks of such rounds ran again in all eight jobs that record them, so `tests/soak/audit.sh` fails.
In the five that were examined, each such process ran at most two pairs of a round and a block. No answer was wrong.

**Cause.** A resume, and a machine that returns, tries each sampled step in a process of its own (`runtime/step_samples.cpp`), to see whether a captured value has changed. The trial's states are dropped, and it may not overwrite a file.
But it may append to one, or send to a server, so what a callback does outside the job can happen again. With `--unchanged`, which drops the samples untried, the test below passes.

**Fix.** A trial is now kept from more effects (`runtime/file_guard.cpp`). What it appends, or writes to a pipe, goes to `/dev/null`. It is ended before it signals a process or sends to a server.
The callbacks' code does still run there, so [promise 27 as worded is still broken](trials-run-callbacks-of-committed-rounds.md). Without that, a resume would mix two captured values again, which is a wrong answer.
On a resume a trial may use the network if the job's declared input is remote.

**Test.** `test_identity.py::test_a_resume_runs_no_callback_of_a_committed_round`, `test_trying_the_callbacks_appends_to_no_file`

**Review.** A reviewer read the guard and ran its tests, and tried nothing else against it.

**Cost.** A step that talks to a server, in a job without remote input, is no longer compared, like one that overwrites a file. Nor is one that opens a file to both read and append.
