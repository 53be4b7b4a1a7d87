# A field was cut into chunks of one cell

Group: output. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Blocks of 600,011 cells, a prime, had not been written after 75 s. Nor had a long series in uneven windows.

**Cause.** A chunk was shortened until it divided the blocks.

**Fix.** Where that leaves fewer than 1,024 cells, the next larger divisor is taken. No chunk can span two windows, so uneven windows that would give half a million tiny chunks are refused.

**Test.** `test_outputs.py::test_blocks_of_a_prime_length_do_not_give_chunks_of_one_cell`, `test_outputs.py::test_uneven_windows_that_would_give_them_are_refused`. Before the fix, neither had ended when it was interrupted.

**Cost.** Such a chunk may be as large as a block. A new refusal.
