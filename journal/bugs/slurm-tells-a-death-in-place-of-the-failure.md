# `blockwork slurm` gives a machine's death as the reason why a job failed

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A developer, when `test_slurm.py::test_a_failure_is_told_by_a_machine_that_lived_to_see_it` failed on a busy host.

**How it showed.** A node was killed, the job recovered, and a callback threw 0.1 s later. The batch's output said that a node had died, and advised a resume. The exception was only in the other machines' logs.

**Cause.** The last step to be reaped after the outcome was taken to have seen it. Steps are reaped ten times a second, and `srun` may be slow to exit.

**Fix.** A step whose machine the failed job's record has evicted is no witness either. A machine that dies in the very moment of the failure, before it is evicted, can still be the one that is quoted.

**Test.** `test_slurm.py::test_so_it_is_if_the_dead_machines_step_is_seen_to_end_last`

**Review.** A reviewer read the change, and ran both tests five times on two busy cores. Nothing else was tried.

**Cost.** None.
