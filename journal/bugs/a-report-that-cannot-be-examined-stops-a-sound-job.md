# One machine's report of a change stops a sound job if the others cannot examine it

Group: identity. Kind: broken promise. Rank: 3. State: open.

**Found by.** A tester of the fix by which [one machine's refusal stops the others](one-machine-refuses-and-the-rest-mix-old-and-new.md), which brought it. That fix stays, since its bug was a wrong answer.

**How it showed.** A machine returned to a running C++ job with other captured values. It was rightly refused, but the other machine, which had the old values, stopped with status 2 too. The saved work is kept.

**Cause.** A sample that gives something else does not say why. A captured value harms only that machine, but a file that callbacks read harms all.

**Attempts.** [For Python the others now compare the notes themselves](one-machines-view-stops-a-sound-job.md), if those fit in 1 MB, and no noted file of over 1 MB is a machine's own copy.
Nothing was built for C++. The others would have to try the sample, which may be larger than a register, in their `SampleTrials` process, since a running launcher cannot.

**To avoid it.** Put right what that machine names, and resume it first.

**Test.** `test_identity.py::test_a_machine_that_returns_with_other_captured_values_does_not_stop_the_rest`, which is expected to fail.

**Cost.** None.
