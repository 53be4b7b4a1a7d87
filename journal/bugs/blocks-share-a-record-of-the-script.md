# Blocks shared a record, or a strided view, of the script's array

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** Six blocks that each took `table[0]` and added 1 held 1, 2, 3, 1, 2, 3. A copy of a state also parted a record from its array, and `np.frombuffer(b)` from `b`.

**Cause.** The search for shared objects took a record for a number, and followed an array's base only if that was an array.

**Fix.** It follows records, bytearrays and the base that `as_strided` makes. A saved state keeps a record and a view of a bytearray as views.

**Test.** `test_sharing.py::test_a_view_that_is_no_slice_becomes_each_blocks_own_too`; `test_pickling.py::test_a_record_stays_a_view_of_its_array`, `test_an_array_stays_a_view_of_its_bytearray`

**Review.** A reviewer tried 13 other arrays, among them nested records, windows and mapped files. Two stayed shared: [a view of an `array.array`](blocks-share-a-view-of-a-standard-array.md) and [one from DLPack](blocks-share-an-array-from-dlpack.md). Both are fixed.

**Cost.** A state with a view of its own bytearray is pickled twice.
