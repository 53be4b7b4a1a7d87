# The census refused a remote store that has only consolidated metadata

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for a store that is gone](census-copies-a-remote-store-that-is-gone-as-land.md), which brought it.

**How it showed.** A store behind a token had all its chunks, but no document for each array. Its census had given 30 eddies, and was now refused, for Zarr 2 and 3.

**Cause.** An array without its own document was taken to be gone.

**Fix.** It is copied if the consolidated metadata still has the same header, its coordinates are the same, and every chunk that was asked for was there and is unchanged.

**Test.** `test_copied_input.py::test_a_remote_store_with_only_consolidated_metadata_is_copied_if_it_is_whole`

**Cost.** One that lacks a chunk is still refused, since a store that is being removed looks just the same.
