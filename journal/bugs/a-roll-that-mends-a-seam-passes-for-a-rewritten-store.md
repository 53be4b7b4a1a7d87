# A roll that mends an axis's seam passes for a store that was rewritten so

Group: input. Kind: wrong answer. Rank: 5. State: fixed.

**Found by.** An independent check, as it fixed [the other rolls](a-rolled-or-reversed-array-passes-for-a-rewritten-store.md).

**How it showed.** A store's axis is not monotonic, against the CF conventions. A script opens it with xarray, and puts it in order by `roll(..., roll_coords=True)`. The store is then written again in just that order.
A call on the lazy array rolls the cells a second time, with status 0. `bw.open_dataset` notices it.

**Cause.** The array, its graph and the store are exactly those of a plain `roll` of a store that has not changed.

**Fix.** Every join of an array's slices counts as a permutation, so the labels prove nothing. The first fix had left this case, to spare `sst.roll(time=1)`.

**Cost.** A `roll`, or a `concat` of an array's own pieces, of a file that is newer than the process needs `bw.open_dataset`. Promise 208 says so.

**Test.** `test_and_one_whose_seam_that_mends`.
