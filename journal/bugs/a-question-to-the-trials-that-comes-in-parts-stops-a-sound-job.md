# On a busy host, a returning machine's report still stopped a sound C++ job

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A test that failed now and then, since [the fix that examines reports](a-report-that-cannot-be-examined-stops-a-sound-job.md).

**How it showed.** A machine returned with other captured values, and was rightly refused. In about one run in five on two busy cores, the other machine stopped with status 2 as well.

**Cause.** The socket to the process that runs the trials does not block. That process could wake after the question's length had come and before its contents, took `EAGAIN` for the launcher's end, and exited. Without an answer, a report holds.

**Fix.** `transfer` waits until the socket is ready. So a question may also be larger than the socket's buffer.

**Test.** `test_identity.py::test_a_machine_that_returns_with_other_captured_values_does_not_stop_the_rest`, six at a time on two cores: 7 and 12 of 48 runs failed before, and none of 48 after. It does not force the race.
`test_nor_does_one_whose_report_reaches_the_trials_in_parts` does, by a question that no socket's buffer holds.

**Review.** A reviewer only read the fix. Its wait does not look for a request to stop, so a long question to trials that are stuck in a callback [held up a SIGTERM](a-large-question-to-busy-trials-holds-up-a-stop.md), which was mended.

**Cost.** None.
