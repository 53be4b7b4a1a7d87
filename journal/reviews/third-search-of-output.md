# A third search of output

2027-01-06, by a reviewer who wrote none of it. Most of `libs/io/output` was read, and guesses were tried on the real system.

**Nine finds: one wrong answer, one hang and seven broken promises.** None lost data, or gave another run's cells. Eight are fixed. No second reviewer has attacked those fixes.

| kind | find |
| --- | --- |
| wrong answer | [A NaN among the missing values](../bugs/a-nan-among-missing-values-unmasks-the-others.md) |
| hang | [Listing a large store](../bugs/listing-a-large-store-costs-the-writer-its-role.md) |
| broken promise | [Deleting a large store](../bugs/removing-an-earlier-store-costs-the-writer-its-role.md), [tombstones that stay](../bugs/tombstones-that-stay-make-a-store-unreadable.md), [Zarr's default version](../bugs/a-small-result-follows-zarrs-default-version.md), [names of attributes](../bugs/an-attributes-name-fails-netcdf-after-the-job.md), [names of variables](../bugs/netcdf-stores-a-variable-under-another-name.md), [two outputs behind a link](../bugs/two-outputs-behind-a-link-fail-late.md) |
| broken promise, open | [An array that `finish` adds where tombstones stay](../bugs/a-tombstone-that-stays-blocks-an-added-array.md) |

## Tried in vain
- Two jobs in a row were killed while they switched a store in a bucket, in ten trials, and their staging areas deleted. Readers saw a whole store, and the next job replaced it.
- A killed job was resumed, with and without `--from-start`. Nothing staged was left in the bucket.
- Thirteen odd keys and names of variables in a bucket, each written three times; one path given twice; 18 odd attributes in both formats.

## Leads
- Zarr cannot find a variable with a backslash in its name, and a DEL in a name fails NetCDF late.
- A column of `f4` takes 1e300 without an error. An attribute that is `None` becomes the text "None", which as a `scale_factor` makes xarray raise an error.
- A sync or a delete of one very large file shows no progress either.
- Nothing was run at c3405da, on a real NFS or on a server that encrypts. The removal of drafts and staged pieces in folders was only read.
