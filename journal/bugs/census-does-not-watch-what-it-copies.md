# The census of a sliced Dataset did not watch its input while it copied it

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A store was renamed while `bw.census` copied a slice of it. The catalog had 0 eddies for 61,460, with status 0.

**Cause.** xarray read the cells in the script's own process, where Zarr takes a missing chunk for the fill value. The census watched only the copy.

**Fix.** Local files are listed before the copy and after it, and a listed chunk that Zarr cannot find is an error. Of a remote store, each chunk is asked about before it is fetched, and again at the end.

**Test.** `test_census_changing_input.py::test_a_dataset_is_watched_while_the_census_reads_it`, `test_census_changing_input.py::test_nor_is_a_store_read_that_is_away_all_along`, `test_census_changing_input.py::test_a_remote_dataset_is_watched_while_the_census_reads_it`

**Review.** A reviewer reran the case, which passed. The watch was blind [beside a cluster of Dask](census-beside-a-dask-cluster-copies-land.md) and [after another thread's census](a-census-in-another-thread-ends-the-watch.md), and it refused [a store that only grew](census-of-a-slice-of-a-growing-store-is-refused.md). Those are fixed. New hard links to the chunks during the copy are refused as a change.

**Cost.** Two listings of each local array, or two more requests for each remote chunk. A remote store may not be appended to during the copy.
