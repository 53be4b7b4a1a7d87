# Random numbers in a merge's `combine` differed from run to run

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients, by reading.

**How it showed.** A `combine` that draws, as for a reservoir sample, gave three answers on one worker, on four and on two machines, although the script had seeded NumPy.

**Cause.** Shared generators were seeded only for functions that run for a block. `combine` went on from wherever its worker's last callback had left them.

**Fix.** In `merge`, `merge_along` and `scan`, each value travels with the seeds of the first and the last block that it covers, and those seed `combine`. [Merges of arrays](random-numbers-in-a-merge-of-arrays-differ-between-runs.md) have a fix of their own.

**Test.** `test_sharing.py::test_random_numbers_in_combine_depend_only_on_the_scripts_seed`

**Review.** `merge`, `scan` and `merge_along` passed `--check` with arrays, and a merge of None gave None. By reading, `combine` does not seed a long list that has a generator for each block.

**Cost.** Each value is about 60 bytes longer, and each call of `combine` seeds the generators, as a callback does.
