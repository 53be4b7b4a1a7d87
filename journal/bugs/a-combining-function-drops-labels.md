# `combine=operator.add` kept only the years that all blocks had

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of the calls on xarray and Dask, at 66255f74.

**How it showed.** Yearly sums of three years of six-hourly values gave one year with two blocks, and none with four.

**Cause.** The function was given the blocks' results as they were, and xarray's arithmetic takes the intersection of their labels. The guard's samples crossed no year.

**Fix.** The function is given only the labels that both results have, and the values under the others are carried over (`_labelwise.py`). With two such dimensions, a pair of labels that neither has is marked as absent, so that its NaN spoils no later block.
A function that labels its result itself, as `concat` does, gets the whole results.
Filling the missing labels with NaN would spoil every sum, and a neutral value is not known for a function.

**Cost.** Results whose labels differ are indexed and joined at each merge. That was not timed.

**Test.** `test_apply_labels.py::test_a_function_keeps_the_labels_and_the_nan_of_all_blocks`, the two after it, and `test_against_xarray.py`

**Review.** An independent check broke our first version in four ways, which are mended and tested. It carried over a station that a block had dropped with `dropna`, and so gave a partial sum, as `"sum"` always had. That is now refused.
It failed with a function that regroups, with one that keeps the greatest few, and with a stacked axis.
