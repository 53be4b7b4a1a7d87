# A step of Dask that was named `transpose` was left out

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of the calls on xarray and Dask, at 66255f74.

**How it showed.** `map_blocks(np.transpose, (0, 2, 1))` on square tiles had no effect on `compute` or `reduce`. Nor had a function of the analyst's with that name.

**Cause.** The translator knew a layer by its name, which `map_blocks` takes from the function.

**Fix.** [One classifier](../translating-dask.md) goes by the functions of all of a layer's tasks, and the translator checks their arguments.

**Test.** `test_dask_steps.py::test_a_function_with_the_name_of_one_of_dasks_steps_is_run` and `test_a_transposition_within_each_chunk_is_run`

**Cost.** The script follows every task of a slice or a rechunking, and no longer only those along its edges. The design page has the time.
