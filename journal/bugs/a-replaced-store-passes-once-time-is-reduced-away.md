# A store that had moved on gave new cells under old months, if time was reduced away

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** Tried as a new user would. It broke promise 89.

**How it showed.** `bw.compute(ds.sst.groupby("time.month").mean())` gave February's mean as January's, as xarray does, after the store had been replaced.

**Cause.** An axis was compared only if the array still had a coordinate for it.

**Fix.** The script's other arrays on that opening, such as its Dataset, are compared in its place. If the script has kept none, nothing in the process remembers the old dates, and the result is xarray's. That is [the limit of any rule on coordinates](a-new-store-with-dates-of-the-scripts-own-is-refused.md).

**Test.** `test_moved_coordinates.py::test_the_dataset_shows_a_move_of_dates_that_have_been_reduced_away`

**Cost.** One search of the script's objects for each such axis of a new or remote store. A script that has rounded the dates of such a store, and kept only those, is now refused for a mean over time too, as it was for other calls.
