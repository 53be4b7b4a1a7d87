# Blocks share the script's array if they take it by `np.from_dlpack`

Group: library. Kind: wrong answer. Rank: 3. State: open.

**Found by.** A tester of the library's fixes.

**How it showed.** In a step after `load`, four blocks on one worker took `np.from_dlpack(zeros)` and added 1. They held 1, 2, 3 and 4.

**Cause.** Such an array's base is a capsule, which does not show whose memory it holds.

**Attempts.** None yet. The search could take any writable array on a capsule of DLPack for shared, and so copy it once.

**To avoid it.** Give `copy=True`.

**Test.** `test_sharing.py::test_so_does_an_array_from_dlpack`

**Cost.** None.
