# The census of a slice was refused if its store grew meanwhile

Group: input. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix that watches the copy](census-does-not-watch-what-it-copies.md), which brought it.

**How it showed.** A day was appended to a local store while the census copied its first week. It was refused as changed, though it had given the right catalog before. So was a slice of a series whose last file was touched.

**Cause.** All files beneath the Dataset were compared, whether or not the copy had read them.

**Fix.** Of a local array, only the chunks that Zarr has asked for are compared with the listing. Of a series, only the files beneath the slice are watched.

**Since then.** The census [no longer copies a Dataset](../census-in-the-process.md), and that fix went with the copy. Its input is compared whole, like any job's,
so this is refused again. That is by design, and `.load()` is the remedy.

**Test.** `test_census_changing_input.py::test_what_lies_outside_a_slice_may_grow_if_that_is_loaded`

**Review.** A reviewer rewrote a day within the slice during the copy: in formats 2 and 3, in shards, without Dask, and beneath rechunking, a rolling mean, a list of indices and `map_blocks`. Each was refused, and each gave the right count when left alone. [An optimized graph](census-of-an-optimized-graph-is-not-watched.md) was not watched, before this fix either.

**Cost.** The listing of each local array is kept in memory during the copy. A remote array [may grow too](census-refuses-a-store-that-grows-or-gains-a-link.md).
