# An array of a Zarr store is dropped if it lies behind a link that leads nowhere

Group: input. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** An independent check of the recorded requests. It broke promise 88.

**How it showed.** In a store without consolidated metadata, `depth` was a link into an archive that was not mounted. The census gave the numbers of the levels as depths, with status 0.

**Cause.** Only chunks were told from such links. Metadata that could not be found counted as absent.

**Fix.** Metadata has the same check.

**Test.** `test_dead_links.py::test_an_array_behind_one_is_not_taken_for_absent`.

**Cost.** Up to two more calls of `lstat` for each document that a store lacks. Any such link at the top of such a store gets it refused.
