# The census of a Dataset that was persisted on a cluster never began

Group: input. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix that watches the copy](census-does-not-watch-what-it-copies.md). It is older than that fix.

**How it showed.** `bw.census(ds.persist())` beside a `distributed.Client` spun for ever, before it printed anything.

**Cause.** In Dask's graph, the key of a persisted chunk depends on itself. The search for the files behind a variable followed it without end.

**Fix.** The search ends after the three steps that a file can be away, and the Dataset is then copied.

**Test.** `test_census_changing_input.py::test_it_is_watched_beside_a_cluster_of_dask_too`

**Cost.** None.
