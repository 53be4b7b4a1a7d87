# To stop the last task of a Slurm array stopped all of its tasks

Group: progress. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer, on a real Slurm.

**How it showed.** The last of an array's two tasks was cancelled, or warned of its time limit. The other task saved, and failed with "stopped by a signal".

**Cause.** `blockwork slurm` passes a signal on to its steps by `scancel $SLURM_JOB_ID`. The last task's id is also the array's, and to `scancel` that means all tasks.

**Fix.** That task names itself as `ID_TASK`. No other does, since a job that an array's task submits may inherit the array's variables.

**Test.** `test_slurm.py::test_the_last_task_of_an_array_is_stopped_without_the_others`

**Review.** A reviewer ran the first script again on a real Slurm. Whichever task was cancelled, the other completed.

**Cost.** None.
