# Where deletes have no conditions, `finish` cannot add its array a second time

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search of output](../reviews/third-search-of-output.md).

**How it showed.** A proxy ignored the conditions of deletes. The second run of a job whose `finish` adds an array to its store exited with 1, since Zarr found something under that name.

**Cause.** The metadata of the first run's array has a tombstone, which cannot be removed safely on such a server.

**Attempts.** That tombstone is now [an empty group](tombstones-that-stay-make-a-store-unreadable.md), which readers pass by, but Zarr creates no array in its place.
Plain deletes of that array's tombstones were then built. Three runs in a row ended well. But when one of those deletes was carried out late, the last run's array read as 0 in place of 3, without an error. That is worse, so they were taken out.
No safe fix is possible: Zarr needs the key to be absent, only a delete makes it so, and on such a server nothing can recall the delete of a writer that has stalled.

**Fix.** Before `finish` runs, the job names the arrays whose tombstones have stayed, and the remedy: give Zarr `overwrite=True`, or choose another path.

**What remains is no bug.** Without that option Zarr still refuses, and nothing is lost. With it the delete is the analyst's own.

**Test.** `test_publishing.py::test_on_a_server_that_cannot_remove_them_the_job_names_the_remedy`

**Cost.** One more listing of a store that is lent to `finish`.
