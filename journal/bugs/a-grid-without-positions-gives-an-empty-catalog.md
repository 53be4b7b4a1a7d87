# A grid in which no cell had a position gave an empty catalog

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** NEMO's files, merged by xarray with a mesh of another date, had NaN for `glamt`, `gphit` and `tmask`. After `ds - ds.mean("time")`, maps that were data variables were 0. Each gave no eddies, with status 0.

**Cause.** A cell without a position is land, and nothing asked whether any cell was left.

**Fix.** Maps in which no cell has a position are refused. So is a mask without sea, unless nothing flows in the first plane either.

**Test.** `test_census_datasets.py::test_maps_without_a_position_and_a_mask_without_sea_are_refused`

**Review.** A reviewer merged real NEMO output with its mesh. The empty catalog became the refusal, and seven sound layouts were not refused. No mask was tried.

**Cost.** Each machine reads the maps and the mask as far as their first position and their first sea. A mask that is meant to select nothing is refused too.
