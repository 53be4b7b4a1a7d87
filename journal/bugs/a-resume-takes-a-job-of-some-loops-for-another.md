# A resume takes an unchanged job of some loops for another

Group: identity. Kind: broken promise. Rank: 4. State: open.

**Found by.** An independent check of [the fix for skipped jobs](jobs-with-one-fingerprint-are-confused-if-one-is-skipped.md), which made it. It breaks promises 60 and 186.

**How it showed.** `blockwork resume --unchanged` refused a stopped job for a loop's variable, which 5ae7892d had resumed. The saved work is kept, and on one host a finished job is computed again.
One script skipped a finished job before or inside `while todo:`. Another noted a start time, or a count of attempts, in row `i` under `for i in range(len(runs))`. A third kept timings in the list of `while len(results) < 2`, which 5ae7892d had resumed on separate machines.

**Cause.** What is left in `todo` does not say which member was taken, so the [call site](../call-sites.md) also counts the launches before it. And the whole of row `i` counts, as does a list in a condition, since any of its cells may be what tells two members apart.

**Attempts.** It is fixed if the loop begins with `member = todo.pop(0)` or `run(todo.pop(0))`, or with `pop()` or `popleft()`, and the member is a number, text, path or date. That member then counts in place of the launches. Readings of a clock that this process has taken are left out of a row.
It remains for other ways of taking a member, and for other cells that change in each run. Going back to 5ae7892d would give such a job another member's result, which is worse than this refusal.

**Why no fix covers all.** Take two scripts in whose resume one number of row `i` is 2, where it was 1. In one it counts attempts. In the other it is a parameter, which the script writes to a file that the callbacks read. Both give Blockwork the same job from the same line, and the first needs the saved result, which would be wrong for the second.
Only the analyst can tell, and `--any-order` is that word.

**To avoid it.** Write `for member in todo`, or resume with `--unchanged --any-order`.

**Test.** In `test_skipped_jobs.py`, `test_a_job_of_a_while_loop_is_known_although_an_earlier_one_is_skipped` and `test_a_start_that_is_noted_in_a_row_makes_no_job_another`. The last row of each is expected to fail, and so is `test_nor_do_timings_in_a_list_that_the_condition_names`.
