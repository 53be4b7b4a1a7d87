# A resume takes an unchanged job of some loops for another

Group: identity. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of [the fix for skipped jobs](jobs-with-one-fingerprint-are-confused-if-one-is-skipped.md), which made it. It breaks promises 60 and 186.

**How it showed.** `blockwork resume --unchanged` refused a stopped job for a loop's variable, which 5ae7892d had resumed. The saved work is kept, and on one host a finished job is computed again.
One script skipped a finished job before or inside `while todo:`. Another noted a start time, or a count of attempts, in row `i` under `for i in range(len(runs))`. A third kept timings in the list of `while len(results) < 2`, which 5ae7892d had resumed on separate machines.

**Cause.** What is left in `todo` does not say which member was taken, so the [call site](../call-sites.md) also counts the launches before it. And the whole of row `i` counts, as does a list in a condition, since any of its cells may be what tells two members apart.

**Attempts.** It is fixed if the loop begins with `member = todo.pop(0)` or `run(todo.pop(0))`, or with `pop()` or `popleft()`, and the member is a number, text, path or date. That member then counts in place of the launches. Readings of a clock that this process has taken are left out of a row.
It remained for other ways of taking a member, and for other cells that change in each run. Going back to 5ae7892d would give such a job another member's result, which is worse than this refusal.

**Why no guess covers all.** Take two scripts in whose resume one number of row `i` is 2, where it was 1. In one it counts attempts. In the other it is a parameter, which the script writes to a file that the callbacks read. Both give Blockwork the same job from the same line, and the first needs the saved result, which would be wrong for the second.
Only the analyst can tell.

**Fix.** Call sites are gone. A job is found by [its name](../names-of-jobs.md), whatever the loop around it, or else by its place on the word `--same-jobs`.

**Test.** In `test_skipped_jobs.py`, `test_a_job_of_a_while_loop_is_known_although_an_earlier_one_is_skipped` and `test_what_a_loop_notes_in_each_run_makes_no_job_another`.
