# `apply` weighted the mean of some days by all the days of their block

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** Tried as a new user would. It broke promises 96 and 218.

**How it showed.** `bw.apply(lambda s: s.where(s.time.dt.year == 2021).mean("time"), sst, combine="nanmean")` gave 15.744 for 15. A `sel` of dates in the function, and the mean of one level that begins late, were wrong too.

**Cause.** The check of the weights cuts a block in two, and merges the means of the parts. If all the selected days lay in one part, the other was NaN, and any weights passed. Each block also checked only one of the merged dimensions, and checked across its end only if the input's gaps changed there.

**Fix.** A part whose mean is NaN must have no cell that counts in the block's weight. That is asked of both parts, and of the first and the last layer, which show a range of days even if the values are steady. Every block now checks every merged dimension, and always across its end. Otherwise the call is refused, with the advice to select before the call.

The function does not say how many cells it has used, so `"mean"` remains the analyst's word. An independent check passed the guard with a false one, by masking a week inside a block whose values were all equal: 0.25 for 0.223. We did not call the function on every layer, which would give exact weights for a mean along one dimension: that takes a millisecond for each layer of each block, and does nothing for a mean over several dimensions.

**Test.** `test_apply_means.py`, in which 11 new cases failed before.

**Cost.** With `"mean"`, a block is computed once more for each merged dimension, and not once in all. The function is also called on five thin layers for each. Sums cost nothing more.

**Later.** This check went with [`"mean"` itself](../means-and-units.md#means). The tests now show that a sum and a count give the right answer.
