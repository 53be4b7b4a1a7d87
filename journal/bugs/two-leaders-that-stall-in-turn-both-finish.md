# Two machines that stalled in turn both finished a script's end

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that holds a replaced leader back](stalled-leader-runs-the-scripts-end-too.md).

**How it showed.** The leader was paused, and then its successor. The first woke, waited 20 s and ran the end. The second woke and ran it too.

**Cause.** The first went on without the role, so the second could not tell that it had been replaced.

**Fix.** A replaced leader watches the lease as any other machine does, and claims it again before it goes on.

**Test.** `test_between_jobs.py::test_the_end_is_finished_once_if_the_successor_stalls_in_it_too`

**Review.** A reviewer woke a replaced leader and then killed its successor, between two jobs. The first went on, and finished the end once.

**Cost.** None. If no claim can be made, the first still goes on after 20 s of silence.
