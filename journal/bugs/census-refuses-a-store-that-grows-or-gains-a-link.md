# The census refused a Dataset whose remote store grew, or whose file gained a link, during the copy

Group: input. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix that watches the copy](census-does-not-watch-what-it-copies.md), which brought it. [An earlier mend](census-of-a-slice-of-a-growing-store-is-refused.md) covered only local stores with whole chunks.

**How it showed.** A day was appended to a store on a web server while the census copied it; or to a local one whose last chunk had room for that day; or a backup made a hard link to a file. Each was refused as changed.

**Cause.** An append writes the array's metadata again, and each chunk that reaches beyond the last snapshot. A link moves the time of change. The watch took any of these for new cells.

**Fix.** A remote array may grow if the chunks that were fetched, its header and its coordinates are as they were. If some chunks were absent, up to 32 others that were there at the start must be unchanged too, since an array that is
being written anew also lacks chunks. No stamp can tell an append to a chunk, or a link, from a rewrite under the old time. So the census then makes the copy again, and goes on if that has the same bytes.

**Since then.** The census [no longer copies a Dataset](../census-in-the-process.md), and that fix went with the copy. Its input is compared whole, like any job's,
so this is refused again. That is by design, and `.load()` is the remedy.

**Test.** `test_census_changing_input.py::test_a_store_that_grows_during_a_census_is_right_or_refused` and `test_census_changing_input.py::test_a_file_may_gain_a_link_but_no_other_cells_under_its_old_time`

**Review.** On an S3 server, through s3fs and obstore, a reviewer appended a day at the end of the copy, to whole chunks and to open ones: the catalog was right. A region that was rewritten, and a longer store that was written anew, were refused.

**Cost.** Up to 32 requests for each remote array, and a second copy in the cases of doubt. Still refused: a NetCDF file that grows within the slice, and a growing remote array in which land was read and none of the 32 was found.
