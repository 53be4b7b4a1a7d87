# A heterogeneous Slurm job used only its first component

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check.

**How it showed.** The other components' nodes stayed idle, with no word.

**Cause.** `SLURM_JOB_NODELIST` names only the first component's nodes.

**Fix.** `blockwork slurm` and `blockwork pool` read each component's list, and start its steps with `--het-group`. A node that two components share runs the machine of the first.

**Test.** `test_slurm.py::test_a_heterogeneous_job_uses_all_of_its_components`
