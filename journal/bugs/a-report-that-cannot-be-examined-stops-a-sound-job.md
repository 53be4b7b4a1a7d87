# One machine's report of a change stopped a sound job if the others could not examine it

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the fix by which [one machine's refusal stops the others](one-machine-refuses-and-the-rest-mix-old-and-new.md), which brought it. That fix stays, since its bug was a wrong answer.

**How it showed.** A machine returned to a running C++ job with other captured values. It was rightly refused, but the other machine, which had the old values, stopped with status 2 too. The saved work is kept.

**Cause.** A sample that gives something else does not say why. A captured value harms only that machine, but a file that callbacks read harms all.

**Fix.** The report carries the machine's samples. Each other launcher has its `SampleTrials` process try them, with the values that it has captured itself. It passes over the report only if the sample that was named gives its old result there, and no other shows a change.
Notes and samples have registers of their own, `notes-*`, so they may exceed 1 MB, [as those of Python](one-machines-view-stops-a-sound-job.md) may too. [A large file of which each machine has its own copy](a-report-about-own-copies-stops-a-sound-job.md) is what remains.

**Test.** `test_identity.py::test_a_machine_that_returns_with_other_captured_values_does_not_stop_the_rest`. The one after it guards against passing over a real change.

**Cost.** A report takes up to 48 MB in the ledger, and has a new format. A launcher shows no progress while it waits for the trials, and its machine works on meanwhile.
