# `Job.label` is refused if its callback's file has variables on other points

Group: library. Kind: broken promise. Rank: 4. State: open.

**Found by.** An independent check of [the fix for variables in containers](a-variable-in-a-container-gets-the-fold-of-another.md), which made it.

**How it showed.** A callback read only `sea["t"]` from `bw.open` of a tripolar file that also had `u` and `v`. `job.label` said that "the job's variables lie on different points". Nothing was wrong or lost.

**Cause.** A step heeds all that the callbacks can reach, since it cannot know which of those variables they will read.

**Why it is not fixed.** `label` needs an argument such as `like`, to say where its cells lie. We kept the fix, since the bug that it mended was a wrong answer.

**To avoid it.** Take `t = sea["t"]` outside the callback, and name only `t` in it; or give `label` that variable.

**Test.** `test_reachable_variables.py::test_t_is_labelled_although_its_file_has_u_and_v`, one case of which is expected to fail.
