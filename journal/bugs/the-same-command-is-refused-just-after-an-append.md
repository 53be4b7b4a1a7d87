# Nodes that were killed just after an append are refused their own command

Group: scripts. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** Killing both machines at random points of a loop of appends. It breaks promises 61 and 186.

**How it showed.** In 3 of 18 trials, the same `blockwork node` then exited with 2 on both, since the store "holds a job with another program". `blockwork resume` went on in all of 48 trials. Nothing was lost.

**Cause.** The record had been replaced, but the result was not saved yet. So the call found its part there, and launched a job that stands in. Only a resume let that take the place of the real one.

**Fix.** Any process does so, if the finished job was for the same call. It first waits for the job's holders, since it may only be late, and they may still be publishing.

**Cost.** After such a stop, the machines wait 20 s for the holders, also in a resume.

**Test.** `test_dying_appenders.py::test_the_same_command_goes_on_if_both_have_died`.
