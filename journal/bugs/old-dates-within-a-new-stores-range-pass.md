# A part of a replaced forecast gets its old dates if they all lie within the new range

Group: input. Kind: wrong answer. Rank: 3. State: open.

**Found by.** The developer of the fix for [a part of a forecast](part-of-a-forecast-gets-the-old-dates.md), as a limit of that fix. A reviewer reproduced it.

**How it showed.** A script opened a store of 1 to 3 February with Dask, and took `(sst - 273.15)[1:]`. The store was replaced by a run that began 12 hours later. `bw.reduce` gave the new cells under the old dates, the 2nd and the 3rd.

**Cause.** Fewer dates than the store's, which lie between its own, are [taken for the script's work](coarsen-or-reindex-is-refused-as-replaced.md), since `coarsen` gives just such dates.

**Attempts.** That fix caught dates that begin before the store's. These cannot be told from a regridded field's by their values, and to refuse both would bring back the refusal of `coarsen`. Not tried: searching the graph for a step that regrids.

**To avoid it.** Open the store again after it has been replaced.

**Test.** `test_changed_input.py::test_so_is_a_part_whose_old_dates_all_lie_within_the_new_forecast`, which is expected to fail.
