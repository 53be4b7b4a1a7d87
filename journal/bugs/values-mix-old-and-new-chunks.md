# `.values` mixed old and new chunks

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** After a store's cells had been assigned again, some came back with their old values.

**Cause.** The process kept chunks and shard indexes between reads, and nothing tells when they change.

**Fix.** Outside a job, each read of a Zarr array starts without any.

**Test.** `test_changed_input.py::test_values_keeps_no_chunk_of_an_earlier_read`

**Cost.** Many small reads of one chunk outside a job each decode it again.
