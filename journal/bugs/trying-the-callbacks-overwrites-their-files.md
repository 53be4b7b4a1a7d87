# A resume of a C++ job overwrote the files that its callbacks had written

Group: identity. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the fingerprint's fixes, by reading, and then by resuming a finished job.

**How it showed.** The resume of a finished job, which had run no callback before [steps were sampled](resume-mixes-two-values-captured-in-cpp.md), wrote a callback's file again.

**Cause.** A resume tries the callbacks on samples from early rounds, with whatever they capture now. Callbacks should have no side effects. But a recovery runs all later rounds again too, and this trial does not, so it could leave stale contents.

**Fix.** A seccomp filter ends the trial's process before it changes a file or starts a program. It may still append, as to a log. The sample then shows nothing.

**Test.** `test_identity.py::test_trying_the_callbacks_changes_no_file`

**Review.** A reviewer showed that [files that `main` had opened](trying-the-callbacks-overwrites-open-files.md) were still written.

**Cost.** A changed value is not noticed in a round whose callbacks write a file or start a program. On a kernel without seccomp, files that a callback opens are not guarded.
