# Tracks jump over a gap, or rows come twice, if labelling skips or repeats a window

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Inside `each_window`, a `when` around `job.label` let tracks jump over the skipped window, and a `repeat` gave duplicate rows.

**Cause.** Tracking links each run of the step to the one before.

**Fix.** The step is refused, in C++ too, unless `each_window` is its innermost scope.

**Test.** `test_label.py::test_labelling_must_run_once_in_each_window`

**Cost.** A new refusal.
