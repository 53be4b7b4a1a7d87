# A second program in one call of `blockwork slurm` exited with 0, and did not run

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A shell loop ran one census for each month. The second exited with 0 at once, Slurm said COMPLETED, and a stale catalog stayed in place. By hand, so did another command with a used `--jobs-dir` on new machines.

**Cause.** The second program was job 1 of the same directory. A machine that found the program ended there never compared its job with the saved one.

**Fix.** It compares them, and another job is refused with status 2. Under Slurm, so is any program on a machine that has seen the ending, and the refusal says to call `blockwork slurm` for each.

**Test.** `test_between_jobs.py::test_another_program_does_not_take_the_end_of_an_earlier_one_for_its_own`, `test_between_jobs.py::test_a_second_program_on_a_machine_of_slurms_is_refused`

**Review.** A reviewer ran the first case again under Slurm, and it no longer shows the bug. A machine that came after the same script's end still exited with 0. Both tests fail without the fix.

**Cost.** A machine that comes after the end exits with 2, and not 0, if the last job's input has changed since.
