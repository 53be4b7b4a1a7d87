# Blocks shared the script's array if numba or ctypes had made a view of it

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** Four blocks kept a row that a function of numba had returned, and added 1. They held 1, 2, 3 and 4.

**Cause.** An array whose base was of an unknown kind was taken to own its memory.

**Fix.** It counts as shared, so the state is copied.

**Test.** `test_sharing.py::test_a_view_that_compiled_code_has_made_becomes_each_blocks_own_too`

**Review.** The reviewer's first case passes. A writable `np.memmap` in a state behaved as it did before.

**Cost.** A state is also copied after a callback that has put a new array of numba's into it, since that cannot be told from a view.
