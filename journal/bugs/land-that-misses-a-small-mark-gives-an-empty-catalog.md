# Land that missed a small mark gave an empty catalog

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** [An independent check](../reviews/readers-and-maps-after-05d6177e.md) of the fixes that followed 05d6177e.

**How it showed.** `ncks --cmp=gbr` rounded land of -99.99 m/s, and the catalog was empty. A mark of -9999 cm/s is as small.

**Cause.** Such land is within the bound of 500 m/s, and the search for patches of one value passed over fields that have a mark.

**Fix.** That search also takes real fields whose mark is within 1000 m/s or m of 0.

**Test.** `test_stated_settings.py::test_land_that_misses_a_mark_within_the_bound_is_refused_too`

**Cost.** Such fields are looked at as those of xarray are. Land that has no eight squares of nine cells is still not noticed.
