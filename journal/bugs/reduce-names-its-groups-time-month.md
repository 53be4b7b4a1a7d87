# `reduce` named its groups `time.month`, and not `month`

Group: library. Kind: lesser fault. Rank: 5. State: fixed.

**Found by.** An independent check of the library's calls saw it once.

**How it showed.** With a time for each cell, in a lazy or large field, `by={"time.month": UniqueGrouper(labels=...)}` gave a dimension `time.month`. xarray calls it `month`.

**Cause.** Where the workers find the groups, xarray is given only a sample to label, and that had the key's name.

**Fix.** The sample has the name of the variable that xarray derives from the key.

**Test.** `test_reduce_by.py::test_a_part_of_the_dates_of_each_cell_gives_its_own_name_to_the_groups`.
