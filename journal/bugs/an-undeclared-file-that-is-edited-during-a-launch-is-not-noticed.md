# An undeclared file that is edited during a launch is not noticed

Group: identity. Kind: unnoticed change. Rank: 3. State: open.

**Found by.** An independent reading of the tests that have changed since 7dd1fa42. That release had a test of it, which went with the sampled steps.

**How it shows.** A callback reads the file `forcing`, which the job does not declare. A machine dies, the file goes from 7 to 8, and the machine returns.
The job ends with status 0, although its first step has read 7 and its last has read 8. In 7dd1fa42 the machine that returned ran samples of the earlier steps, saw the difference, and ended the job with status 2.
If no machine returned, that release did not notice it either.

**Cause.** [Saved work belongs to one launch](../launches.md), so the machine that returns runs no callback. Those of the first launch go on, and only [declared input](../declared-input.md) is compared.
So promise 6 holds only for declared files.

**Attempts.** None. It would take a watcher or a sampled trial, and those were removed because each bred further bugs.

**To avoid it.** Name the file in `rereadable=`.

**Test.** `tests/cluster/test_identity.py::test_a_file_behind_the_callbacks_that_changes_while_a_machine_is_away_is_not_mixed_in`, which is expected to fail.
