# A pool gives other last bits for a field of a packed record

Group: identity. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of pools. It breaks promise 148.

**How it showed.** Arithmetic on a field that is not aligned in memory gave other last bits on a pool than on the client's host.

**Cause.** From the code, a machine rebuilds the strided array in aligned memory, where NumPy adds its cells in another order.

**Fix.** A pool had its own code for rebuilding a strided array. It now uses that of checkpoints, in `_layouts.py`, which keeps a misalignment.

**Test.** `test_state_on_a_pool.py::test_a_field_of_a_packed_record_gives_the_same_bits`.
