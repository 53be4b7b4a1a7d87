# A merged value that a loop carries keeps its first value

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check, which wrote a solver as one would on MPI.

**How it showed.** `sum = job.merge(...)` at the end of a `repeat`, whose first callback had captured `sum` by copy, gave 256 where the serial loop gives 65536. The status was 0, and `--check` passed.
In Python the same came of `lambda state, block, total=total: ...`, which is the form that the refusal of a changed variable recommended.

**Cause.** A `Merged` names one step of the plan. The body of a loop is declared once, so an assignment in it happens once, after the earlier callbacks have taken their copies.

**Fix.** `Job.carry` makes a variable of the plan, `Job.update` is a step that changes it, and the assignment is refused. [The design](../carried-merges.md) has the options.

**Test.** `test_carried_merges.py`, `Callbacks.AMergedFromBeforeAScopeIsNotAssignedInsideIt` and `test_a_loop_carries_a_merged_value_by_update_through_a_death`.

**Cost.** A C++ program that assigns one variable in two loops is refused, although it may have been right.
