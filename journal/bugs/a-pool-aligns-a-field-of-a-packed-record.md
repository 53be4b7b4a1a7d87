# A pool gives other last bits for a field of a packed record

Group: identity. Kind: broken promise. Rank: 4. State: open.

**Found by.** An independent check of pools. It breaks promise 148.

**How it showed.** Arithmetic on a field that is not aligned in memory gave other last bits on a pool than on the client's host.

**Cause.** From the code, a machine rebuilds the strided array in aligned memory, where NumPy adds its cells in another order.

**Attempts.** None yet. The rebuilt array could be given the same misalignment.

**To avoid it.** Give the job a copy of the field.

**Test.** `test_state_on_a_pool.py::test_a_field_of_a_packed_record_gives_the_same_bits`, which is expected to fail.
