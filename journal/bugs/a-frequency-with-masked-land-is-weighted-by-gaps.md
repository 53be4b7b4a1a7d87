# `apply` weighted a frequency by gaps that it counts, if the function masked the land again

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of [the fix for a plain frequency](a-frequency-is-weighted-by-gaps-that-it-counts.md), which did not make it. It broke promises 96 and 218.

**How it showed.** `(s > 8).mean("time").where(s.notnull().any("time"))` with `combine="mean"` gave 0.230 for 0.184, with status 0. Winter had ice, but no sea cell had it throughout a block.

**Cause.** Called with nothing but gaps, this function gives NaN, and so is taken to skip gaps. All parts of a winter block have the mean 0, so the check of its weights shows nothing either.

**Why no check could see it.** `(s > 8).where(s.notnull()).mean("time")` gives the same result on each of these blocks, and on nothing but gaps. It needs the present weights, so to refuse both would refuse a sound call. Only a call with made-up gaps among warm days could tell them apart. That would give NaN to functions whose fields have none.

**Fix.** [`"mean"` and `"nanmean"` are gone](../means-and-units.md#means). The refusal says to merge a sum and a count, or to call `bw.reduce`.

**Test.** `test_apply_means.py::test_nor_is_a_frequency_whose_land_the_function_masks_again`.
