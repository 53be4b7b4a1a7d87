# The findings about input that had no reproducer

The search of c3405da listed these beside the bugs that it proved. This is what became of them.

| finding | what became of it |
| --- | --- |
| Copies on fuse-overlayfs or squashfuse got none of the checks for copies | They [count as copies](../bugs/incomplete-copy-beside-a-shared-store-becomes-land.md) now. That was not run on such a mount, and has no test |
| A lookup that an NFS client has cached as absent was the fill value | A listed chunk that cannot be opened [is an error](../bugs/machine-that-loses-its-mount-reports-land.md). It was not run on real NFS |
| A scale that changed only in the consolidated metadata was not noticed in a resume | The consolidated copy [must agree](../bugs/stale-consolidated-metadata-hides-snapshots.md) with the array's own, and the encoding is [part of the stamp](../bugs/resume-mixes-old-and-new-depths-and-dates.md) |
| A mapped file on a shared file system was read without a deadline | It is [no longer mapped](../bugs/stalled-listing-of-a-store-hangs-the-job.md) |
| A listing whose token never advances, and a server that answers 416 to everything, held the job for ever | Both [are refused](../bugs/compressed-reply-is-taken-for-cells.md): `test_remote_input.py::test_a_server_that_leads_nowhere_is_refused` |
| A reply without an end was kept in memory | [Fixed](../bugs/endless-reply-fills-the-memory.md) |
| A short Zarr coordinate was read out of bounds; an axis of 2^31 cells took all memory; a listed key was shorter than its prefix | Fixed: [the first](../bugs/short-zarr-coordinate-cuts-the-field.md), [the second](../bugs/a-huge-axis-exhausts-the-memory.md), [the third](../bugs/a-listed-key-is-shorter-than-its-prefix.md) |
| A NetCDF-4 file with a backslash in its path was called damaged | [Fixed](../bugs/backslash-in-a-path-makes-a-file-damaged.md) |
| The stagger of a large grid was judged by 16 pairs of rows | [Fixed](../bugs/census-misses-a-stagger-outside-its-sample.md) where the sample is in doubt. A grid whose stagger differs from row to row is no model's |
| A remote file with the same header and new cells gives the new cells | Its coordinates [are compared](../bugs/new-cells-get-the-old-dates.md) if the engine can read it. If they agree too, the answer is right for the file as it is |
| Damage to uncompressed input, and a chunk that was deleted before the job, cannot be seen | No bug: the formats do not say, and such a store equals a valid one |
| The census cuts eddies at the north fold, leaves plain centimetres, takes nominal axes and uses values outside `valid_range` | No bug: that is its definition |
| Six degenerate grids gave status 1 for 2 | Unconfirmed: the search did not say which. One [without levels](../bugs/field-without-levels-crashes-the-census.md) is refused now |

The fixes led to three more: [chunks that Zarr itself reads](../bugs/chunk-that-zarr-reads-is-back-before-the-last-check.md) and [variables of netCDF4](../bugs/resume-publishes-what-netcdf4-read-from-another-version.md), which are fixed, and
[a rolling forecast under Dask](../bugs/moved-dates-escape-a-graph-that-dask-computes.md), which was fixed later.
