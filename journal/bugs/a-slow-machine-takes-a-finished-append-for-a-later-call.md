# A slow machine takes a finished append for the same call after it

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** `test_so_it_is_on_separate_machines_and_its_end_runs_on_one`, which failed once on a busy host. No release had it.

**How it showed.** A resumed script gave the same `compute(append_dim=)` twice. Its end ran on both machines, and one of them ran an extra job alone.

**Cause.** A call that finds its append made launches a job that stands in for it. The leader passed the finished job with the first, and left no trace of that. A slower machine then found its first call's identity only at the second job, and took the finished one for skipped.

**Fix.** A job that stands in notes its serial at the job that it passes. A machine that finds a match looks once more, since the leader may have written both notes between two of its reads.

**Cost.** One small file for each append that a resume passes.

**Test.** `test_resuming_series.py::test_a_slow_machine_does_not_take_a_finished_append_for_the_same_call_after_it`.
