# A remote store that only a callback opened was refused if it grew

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that watches such stores](a-remote-store-that-only-a-callback-opens-is-not-watched.md), which caused it.

**How it showed.** Callbacks read the first day of a store on a web server, while xarray appended a day. The job ended in "time/c/1 ... changed while it was in use". It had been right before that fix.
So it ended on a server that dates each reply to the present, and under obstore on one that does not answer HEAD, although nothing had changed.

**Cause.** Workers compared what the server said of each chunk. An append writes the last chunk of the dates again, and all other coordinates too.

**Fix.** They compare a digest of what they have read (`_chunk_contents.py`). Of a chunk that reaches past the end of the first axis, only the rows before that end count. The server's version only saves fetching a chunk again in the last step.

**Test.** `test_unknown_stores.py::test_a_remote_store_that_only_a_callback_opens_is_refused` and `test_unknown_stores.py::test_it_is_read_once_the_script_opens_it`

**Review.** A reviewer had xarray append days in both formats, with whole and partial chunks, strings and a scalar, and read with and without Dask. Jobs that read old days were right, and a corrected cell was refused. Sums of all days [saw two lengths](a-callback-reads-days-that-another-did-not-see.md).

**Cost.** Each such chunk is hashed, and one at the end is decoded twice. The last step fetches again those that have another version or none, and those that were read before a resume or by a lost worker.
A job is still refused if an append rewrites a shard that it has read in part, or a chunk at the end of another axis than the first.
