# A machine that was refused between two jobs ended the program for all

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** The machine that went on was started again with another setting. It exited 2, and the others exited 0 without an answer.

**Cause.** It took the leader's role before its job was compared with the saved one, and a leader that exits ends the program.

**Fix.** The identity, the dependencies and the outputs are checked before the role is tried.

**Test.** `test_between_jobs.py::test_a_machine_that_is_refused_between_jobs_does_not_end_the_program`

**Cost.** None.
