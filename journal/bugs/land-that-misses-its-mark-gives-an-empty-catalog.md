# Land that missed its fill value gave an empty catalog

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check.

**How it showed.** A codec that rounds bits turned a fill value of 1e20 into 9.99979e19. The land set sigma, and the catalog was empty, with status 0. With `--threshold` it lost eddies.

**Cause.** Only fields that xarray had written were searched for lost land, and a sigma that was not finite meant that no cell was a core.

**Fix.** A speed above 500 m/s, a height beyond 500 m and such a sigma are [refused](../input-that-is-no-sea.md).

**Test.** `test_census_no_sea.py`
