# The census refused a remote store that has only consolidated metadata

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for a store that is gone](census-copies-a-remote-store-that-is-gone-as-land.md), which brought it.

**How it showed.** A store behind a token had all its chunks, but no document for each array. Its census had given 30 eddies, and was now refused, for Zarr 2 and 3.

**Cause.** An array without its own document was taken to be gone.

**Fix.** It is copied if the consolidated metadata still has the same header, its coordinates are the same, and every chunk that was asked for was there and is unchanged.

**Since then.** The census [no longer copies a Dataset](../census-in-the-process.md), and that fix went with the copy. Its input is compared whole, like any job's,
so this is refused again. That is by design, and `.load()` is the remedy.

**Test.** `test_census_changing_input.py::test_a_remote_store_with_only_consolidated_metadata_must_be_loaded`

**Cost.** One that lacks a chunk is still refused, since a store that is being removed looks just the same.
