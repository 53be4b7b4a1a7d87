# `apply` weighted a frequency by gaps that it counts

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the library's calls. It broke promises 96 and 218.

**How it showed.** `bw.apply(lambda s: (s > 8).mean("time"), sst, combine="mean")` gave 0.231 for 0.184 where winter had ice, with status 0.

**Cause.** A block counts as much as its field has values, but a comparison makes a value of every cell. The check of the weights passed, since all parts of a winter block have the mean 0, which any weights merge rightly.

**Fix.** If gaps have lowered a block's weights, the function is also called with nothing but gaps. If it makes a mean of those, the block gives the merge a second mean, in whose weights the gaps count. The call is refused if the two differ in the end, unless the parts of some block show that the gaps do not count. The message says to compare or fill before the call. No answer changes its value.

**What else was tried.** We twice built a fix that used the second mean, where calls on two halves of the cells showed that the function counts gaps. The first gave wrong weights to a mean that is filled afterwards. The second would have done so for `(s > 8).where(sea).mean()`, which had been right. Of 405 combinations of function, gaps and blocks, 3 still give a wrong value, as they did before. Their functions mask along a merged dimension, or fill a block's mean, so that `combine` is not true of them.

**Test.** `test_apply_means.py::test_a_frequency_is_not_weighted_by_gaps_that_it_counts`, and the one after it.

**Cost.** Such a block calls the function once more for each field with gaps. If the function makes a mean of gaps, the block is computed in parts once more, and its share of the merge is twice as large. The refusal comes only when the blocks have been merged.

**Later.** This check went with [`"mean"` itself](../means-and-units.md#means). The tests now show that a sum and a count give the right answer.
