# A Dataset on a store of VirtualiZarr failed

Group: input. Kind: broken promise. Rank: 5. State: fixed.

**Found by.** An independent check that opened data as it is published.

**How it showed.** A job ended with a bare `NotImplementedError`, although xarray read the Dataset.

**Cause.** We asked each store that we did not know whether a key exists, and this one cannot tell.

**Fix.** [The engine reads its manifests as references](../references.md). Any other store that cannot tell is read by its library, with the warning that it cannot be watched.

**Test.** `test_references.py::test_a_store_of_virtualizarr_is_read_by_the_engine`.
