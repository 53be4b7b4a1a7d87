# Input without any sea gave an empty catalog

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check.

**How it showed.** An inverted mask, or values that all unpack to NaN, gave an empty catalog with status 0.

**Cause.** Nothing asked whether any cell had been sea.

**Fix.** The last window [refuses such input](../input-that-is-no-sea.md#what-no-sea-means), and also a mask that leaves only the zeros of land.

**Test.** `test_census_no_sea.py::test_input_without_sea_is_refused_but_not_a_sea_without_eddies` and `test_an_inverted_mask_is_refused_but_not_a_sea_at_rest`
