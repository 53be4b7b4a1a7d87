# A roll that mends an axis's seam passes for a store that was rewritten so

Group: input. Kind: wrong answer. Rank: 5. State: open.

**Found by.** An independent check, as it fixed [the other rolls](a-rolled-or-reversed-array-passes-for-a-rewritten-store.md).

**How it shows.** A store's axis is not monotonic, against the CF conventions. A script opens it with xarray, and puts it in order by `roll(..., roll_coords=True)`. The store is then written again in just that order.
A call on the lazy array rolls the cells a second time, with status 0. `bw.open_dataset` notices it.

**Cause.** The array, its graph and the store are exactly those of a plain `roll` of a store that has not changed.

**What was tried.** To count every join of slices as a permutation ends it. But that refused `sst.roll(time=1)`, and a `concat` of an array's pieces, on any new file, against promise 208. Five existing tests failed.
To do so, drop `counts_rolls` from `has_permutation`, and change that promise.

**Test.** `test_and_one_whose_seam_that_mends`.
