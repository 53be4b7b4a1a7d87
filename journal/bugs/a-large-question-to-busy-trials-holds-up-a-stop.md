# A launcher ignored signals while it handed a large report to trials that were busy

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reader of [the fix for a question that comes in parts](a-question-to-the-trials-that-comes-in-parts-stops-a-sound-job.md), which brought it.

**How it showed.** A C++ job had states of 600 kB, and a returning machine reported a change. The other machine's process for trials was paused, as if it waited for a slow callback. That machine then did not stop on SIGTERM.

**Cause.** The question did not fit the socket's buffer, and the launcher waited for room without a limit. Only its wait for the answer looked for signals.

**Fix.** One loop sends the question and awaits the answer, and looks for signals in both. What is left of a question that was given up is sent before the next.

**Test.** `test_identity.py::test_a_machine_heeds_a_signal_while_its_trials_are_too_busy_to_take_a_report`

**Review.** A reviewer only read the fix, and ran its tests.

**Cost.** None.
