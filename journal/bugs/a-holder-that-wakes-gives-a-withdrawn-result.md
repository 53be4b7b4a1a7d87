# A holder that had been given up on gave its result all the same, and exited with 0

Group: commits. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the resume after a lost result](a-lost-result-strands-a-whole-commit.md), which brought it.

**How it showed.** The only holder stalled in `finish`. A resume on the other machine went back to the commit, and gave its answer. The holder woke, and printed its own. Both exited with 0.
The callbacks were not deterministic, so the two answers differed. That breaks promise 71.

**Cause.** A launcher that had printed its result, and could not record it, took the later publication for one of the same result.

**Fix.** It now says that its result is withdrawn, and exits with status 1. A holder that wakes before it has given anything still joins the job, and ends well.

**Test.** `test_stalled_finish.py::test_a_resume_that_knows_of_no_stalled_holder_is_told_of_it`

**Review.** A reviewer took the withdrawal out, and the case of `test_a_holder_that_wakes_after_its_result_was_given_up_goes_on_with_the_published_one` whose `finish` returns then failed.

**Cost.** That machine exits with 1 even if both results are the same. If it has replicas that the job needs, it must be resumed. What its `finish` has written by itself is not taken back.
