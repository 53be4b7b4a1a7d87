# In Python, `run()` returned a result that had been declared void

Group: commits. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The test of [the fix for a program's lost result](a-lost-result-strands-the-commit-of-a-program.md).

**How it showed.** A result's only holder stalled in `finish`, and a resume on another machine computed the result again. When the holder woke, its script went on with the void result, and the other's with the published one. They differ if the job is not deterministic.
A holder whose `finish` returns now withdraws its result and exits, but one whose `finish` fails, as when it finds its role gone, goes on.

**Cause.** `Job.run` returned the first result that it had given to `finish`, whatever the engine returned.

**Fix.** It returns the last of those only if that has the values of the engine's result, and otherwise the engine's.

**Test.** `test_several_jobs.py::test_a_holder_that_wakes_after_its_result_was_given_up_goes_on_with_the_published_one`

**Review.** A reviewer took the fix out, and the case of the test whose `finish` fails then failed.

**Cost.** One comparison of the result, with two passing copies of its merged values.
