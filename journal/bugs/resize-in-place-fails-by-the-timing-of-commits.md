# `ndarray.resize` on an array of the state fails after a commit or a death

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The job ran under `--commit 1000`, and failed under the default.

**Cause.** The pickle by which a state had been measured still held its arrays, and a restored array did not own its memory.

**Fix.** That pickle is dropped before each callback, and an array that owned its memory does so again.

**Test.** `test_sharing.py::test_an_array_of_the_state_can_be_resized_whatever_was_saved`, `test_pickling.py::test_a_restored_array_owns_its_memory_if_it_did`

**Cost.** Loading or restoring a state copies such arrays once more.
