# A callback's child swallowed a SIGTERM that came just after the fork

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** The reviewer who checked the promises.

**How it showed.** On a busy host, a callback that ended a child just after starting it, as a `multiprocessing.Pool` around quick work does, waited for it for ever.

**Cause.** Until the child has first run, it has the worker's handler of SIGTERM, which lives on to save the blocks.

**Fix.** In any process but the worker, that handler restores the default and sends the signal again.

**Test.** `test_remote.py::test_a_child_obeys_a_sigterm_that_comes_before_it_has_run`

**Review.** The first case passes, and the test fails with a build of 41f70384. Beyond that the change was only read.

**Cost.** None.
