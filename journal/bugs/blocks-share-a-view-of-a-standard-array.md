# Blocks shared a view of the script's `array.array`

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** Four blocks took `np.frombuffer(numbers)` and added 1. They held 1, 2, 3 and 4.

**Cause.** The search for shared objects followed a buffer only to a NumPy array or a bytearray.

**Fix.** It follows it to an `array.array` too.

**Test.** `test_sharing.py::test_a_view_of_a_standard_array_becomes_each_blocks_own_too`

**Cost.** None.
