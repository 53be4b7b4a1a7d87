# On separate machines, an edited output passed for the same input beside one that was written again

Group: scripts. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that knows an output by its seal](a-rewritten-output-strands-a-job-on-nodes.md), which brought it.

**How it showed.** A job that read two earlier outputs was killed. A chunk of one was changed and given its old time, and the other was removed. The resume went on from the commit, with status 0. With the other left in place, it was refused.

**Cause.** Versions were compared only with those of a launch at which all the outputs had had the same times.

**Fix.** Each output's versions are compared by its own times.

**Test.** `test_resumed_input.py::test_nor_if_another_of_the_jobs_inputs_is_written_again_meanwhile`

**Review.** A reviewer read the fix, and found no fault. No other trigger was tried.

**Cost.** One small file is synced for each output that a job reads, and not one for all.
