# Blocks shared the script's array if they took it by `np.from_dlpack`

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** In a step after `load`, four blocks on one worker took `np.from_dlpack(zeros)` and added 1. They held 1, 2, 3 and 4.

**Cause.** Such an array's base is a capsule, which does not show whose memory it holds.

**Fix.** A writable array on such a capsule counts as shared, and so is copied.

**Test.** `test_sharing.py::test_so_does_an_array_from_dlpack`

**Cost.** One copy of such an array, even if it was the block's own.
