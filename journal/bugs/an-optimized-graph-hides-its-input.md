# A replaced store went unnoticed beneath a graph that was optimized or inlined

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the [third search of input](../reviews/third-search-of-input.md).

**How it showed.** A field had been through `dask.optimize`, or was opened with `inline_array=True`, and its store was then written again. `bw.reduce` gave the new cells under the old dates, or twice
their values by the old scale, with status 0. A mean that was computed before the job was not watched either.

**Cause.** `stacks_under`, on which all these checks stand, looked only in layers named `original-*`. [The earlier fix](census-of-an-optimized-graph-is-not-watched.md) had taught only the census's watch to look further.

**Fix.** One module, `_graphs.py`, finds the arrays for both. It looks in every layer that depends on no other, and also knows the arrays of Zarr, netCDF4 and h5py themselves.

**Test.** `test_moved_coordinates.py::test_a_replaced_store_is_refused_whatever_the_form_of_the_graph` and `test_changed_input.py::test_so_is_a_mean_before_the_job_of_another_version`

**Review.** A reviewer ran sound input of four models and of altimetry, optimized or inlined, and graphs that were persisted, stored, delayed, mapped by xarray or 300 layers deep. Every answer and refusal was that of 5b6c6f27. No other replacement was tried.

**Cost.** Several passes over the tasks of an optimized graph before the job. A short job on one of 40,000 chunks took 10 s, and 3.5 s at c3405da, on a busy host.
