# `reduce` left out the variable that it put into bins

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The random comparison of the library's calls with xarray.

**How it showed.** With `by={"sigma": BinGrouper(edges)}`, the result of a Dataset lacked `sigma`. xarray gives its mean in each bin.

**Cause.** Every grouping variable was made a coordinate, although only labels take its name.

**Fix.** A variable that is put into bins stays a variable.

**Test.** `test_reduce_by.py::test_a_dataset_is_grouped_by_its_own_variable`
