# Uneven levels, of which one was empty, were refused as an outer join

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for outer joins](outer-join-of-files-drops-eddies.md), which brought it.

**How it showed.** A Dataset had levels at 0, 5 and 1000 m, and the first was empty, as after interpolating to a depth above a model's top level. It was refused for "stripes of NaN".

**Cause.** Two levels counted as versions of one if the next step was 100 times larger, as at 0, 5 and 1000 m.

**Fix.** They must also differ by less than a hundredth of their depth.

**Test.** `test_census_datasets.py::test_uneven_levels_of_which_the_first_is_empty_are_not_taken_for_an_outer_join`

**Cost.** Versions of a level that differ by more are not seen. An empty level at 4.99 m beside one at 5 m is still refused, since a join gives just that.
