# Beside a cluster of Dask, the census copied a store that was away as land

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix that watches the copy](census-does-not-watch-what-it-copies.md).

**How it showed.** A script had a `distributed.Client`, or `scheduler="processes"`. Its store was renamed during the copy, and renamed back. The catalog had 0 eddies for 46, with status 0.

**Cause.** Dask's processes read the chunks, and only the script's own process watches Zarr. The two listings were equal.

**Fix.** The copy is computed by threads of the script's own process, whatever Dask's scheduler is. Only a variable that rests on what was persisted on a cluster is left to it.

**Test.** `test_census_changing_input.py::test_it_is_watched_beside_a_cluster_of_dask_too`

**Review.** A reviewer used Dask's scheduler of processes. The count was right, and a day that was rewritten during the copy was refused.

**Cost.** A cluster no longer speeds up the copy of a computed field, unless the script persists that first. What a cluster reads for a partly persisted variable has only the listings.
