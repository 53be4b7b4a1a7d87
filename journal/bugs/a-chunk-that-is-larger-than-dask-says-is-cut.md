# A chunk that is larger than Dask says is cut

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of the fixes to pools.

**How it showed.** `dask.array.apply_along_axis(np.cumsum, 1, a)` guesses that its axis has length 1. Dask's sum of it was 84, and that of `bw.reduce` 4.

**Cause.** A block took its box from each computed chunk by the lengths that the array states, and never looked at the chunk's own.

**Fix.** A chunk that is larger along any axis refuses the call. The message names the argument that states its shape.

**Test.** `test_dask_steps.py::test_a_chunk_that_is_larger_than_its_array_says_is_not_cut`.
