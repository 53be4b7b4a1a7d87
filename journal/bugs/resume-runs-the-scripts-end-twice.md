# In a resume, the code after the last job ran on two machines

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** Under Slurm, a row was appended twice, or the second machine was killed while it rewrote the user's file. The batch job was COMPLETED.

**Cause.** A holder that came after the first machine had ended took the mark `ended` for an earlier launch's, and so for a request to repeat the end.

**Fix.** Slurm's command clears the mark, so under it one that is there is this call's. By hand, each ending has a number, and a machine repeats only one that it has seen before. Any other says where the program has ended.

**Test.** `test_several_jobs.py::test_under_slurm_a_node_that_comes_after_the_end_does_not_run_it_again`, and `test_between_jobs.py::test_a_machine_that_is_resumed_late_does_not_run_the_end_again`

**Cost.** By hand, a holder that was dead when the program ended must be started twice to repeat the end.
