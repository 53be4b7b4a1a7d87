# `Job.label` had no remedy if its callback's file had variables on other points

Group: library. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of [the fix for variables in containers](a-variable-in-a-container-gets-the-fold-of-another.md), which made it.

**How it showed.** A callback read only `sea["t"]` from `bw.open` of a tripolar file that also had `u` and `v`. `job.label` said that "the job's variables lie on different points". It advised `.reset_coords`, which a variable of `bw.open` lacks. Nothing was wrong or lost.

**Cause.** A step heeds all that the callbacks can reach, since it cannot know which of those variables they will read.

**Fix.** `label` takes `like`, as `swap_ghosts` does, and the refusal names that. Without it the step is still refused, since the state may as well have come from `u`. To tell which variable a callback reads would take a guess about its code, and a wrong guess would be [a wrong answer](label-by-name-takes-the-fold-of-another-variable.md).

**Test.** `test_reachable_variables.py::test_t_is_labelled_although_its_file_has_u_and_v`. It asked for no refusal while the bug was open, and now asks for the refusal and for the right regions with its remedy.
