# Two fields whose latitudes were a level of a stacked index raised a TypeError

Group: library. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer of [the comparison of latitudes](a-latitude-that-is-no-index-is-matched-upside-down.md).

**How it showed.** `label` of two fields after `stack(point=("lat", "lon"))` or `set_xindex("lat")` failed with `unexpected keyword argument 'scheduler'`.

**Cause.** Such a latitude is an `IndexVariable`, whose `compute` takes no scheduler.

**Fix.** It is made a plain variable first.

**Test.** `test_likely_mistakes.py::test_latitudes_may_be_a_level_of_a_stacked_index`

**Cost.** None.
