# A resume mixes two captured values, or refuses an unchanged job, if a callback needs a link that it makes

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Superseded.** The code that this page describes has been deleted, since [saved work now belongs to one launch](../launches.md).

**Found by.** A reviewer of [the change that keeps trials from making links](trials-run-callbacks-of-committed-rounds.md), which brought it.

**How it showed.** A C++ callback linked `fort.10` to its forcing, read it, and multiplied by a captured gain. The job was stopped, the link was removed, and the job was resumed.
If the callback threw when it could not read, a resume with another gain was accepted, and ended with status 0. If it went on with 0, an unchanged resume was refused.
With the link left in place, or with the guard as it was before, the first was refused and the second accepted.

**Cause.** In a trial, `symlink`, `link` and `mkdir` had been made to seem to succeed and do nothing (`runtime/file_guard.cpp`). So the callback takes a path that no worker takes.
A trial that fails is not compared, and one that gives something else counts as a change. By reading, a machine whose own disk has never had the link or folder is in the same position.

**Fix.** That change is undone, so these calls take effect again. To end the trial at them would have mended only the refusal.

**Test.** `test_identity.py::test_another_captured_value_is_refused_in_a_step_that_needs_its_own_link` and `test_an_unchanged_step_that_reads_through_its_own_link_is_not_refused`.

**Review.** A reviewer found `file_guard.cpp` to be exactly as it was before the change that is undone. Both tests fail on a build without the fix, and pass with it.
The tests of appends and of trials that disagree still pass, and that of folders, links and modes fails as expected. No other callbacks were tried.

**Cost.** A trial repeats those side effects, which is [an open bug](trials-run-callbacks-of-committed-rounds.md).
