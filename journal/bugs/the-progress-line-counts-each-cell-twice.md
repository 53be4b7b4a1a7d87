# The line of progress counts each cell of a local file twice

Group: input. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** Reading the code, during [the work on reading ahead](../backlog.md).

**How it showed.** A census of a file of 268 MB ended with a `bytes_used` of 540 MB. The line of progress takes its bytes and its rate from that count.

**Cause.** The count rises with each view of a chunk that the reader gives out, also if its cells were viewed before.

**Fix.** Cells that are viewed are counted when they are released.

**Test.** `test_census_input.py::test_the_progress_of_a_census_counts_each_byte_once`
