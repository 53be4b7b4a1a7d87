# SLURM_EXACT and other variables of srun failed a job

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check. We then tried 18 such variables on a real Slurm.

**How it showed.** `SLURM_EXACT`, `SLURM_EXCLUSIVE`, `SRUN_CPUS_PER_TASK`, `SLURM_NTASKS_PER_GPU` and `SLURM_SRUN_MULTI` each kept the steps from starting. With status 0, `SLURM_LABELIO` put a number before the JSON, `SLURM_STDOUTMODE` took it away, and after `SLURM_REMOTE_CWD` the catalog was not in the working directory.

**Cause.** To srun these are options, which ours conflict with or do not override.

**Fix.** Our srun is started without them.

**Test.** `test_slurm.py::test_variables_that_are_meant_for_other_steps_do_no_harm`
