# The census copied a remote store that was gone as land, and one that was packed anew by its old scale

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the [third search of input](../reviews/third-search-of-input.md).

**How it showed.** xarray had opened a store with a token in a header, so that only fsspec could read it. The store, or just `u`, was then moved away: the census gave 0 eddies for 46, with status 0. A mean before a job was
likewise taken of no cells. If the store had been packed anew, the velocities were unpacked by the old scale.

**Cause.** The watch took any failure to stamp a remote array, a 404 included, for a store that gives no stamps, and did not watch it. Headers were compared only where the engine can read.

**Fix.** A Zarr array whose metadata is not found is refused, as a local one is. After the copy, Zarr reads the header and the coordinates again. Chunks are watched for appearing or vanishing even if the store gives no stamps.

**Test.** `test_census_changing_input.py::test_a_store_that_only_fsspec_reads_is_taken_as_it_was_opened` and `test_changed_input.py::test_nor_is_a_mean_computed_from_it_while_it_is_away`

**Review.** A reviewer removed a chunk, `u`, and the whole store from an S3 server at the end of the copy, through s3fs and obstore. Each was refused. But so was [a sound store with only consolidated metadata](a-store-with-only-consolidated-metadata-is-refused.md).

**Cost.** A few requests for each array.
