# A census in another thread ended the watch of this one's copy

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that watches the copy](census-does-not-watch-what-it-copies.md).

**How it showed.** Two threads each took the census of a slice. Once the first had ended, the second's store was renamed for a while. Its catalog had 0 eddies for 46. The first's guard then stayed on Zarr for good.

**Cause.** Each watch wrapped a method of Zarr's class of stores, and at its end put back what it had found.

**Fix.** The method is made afresh, under a lock, from the watches that are going on.

**Test.** `test_census_changing_input.py::test_two_readings_are_watched_though_the_first_to_begin_ends_first`

**Cost.** None.
