# `map_overlap` takes the rounding of a float32 kernel, on doubles with an offset, for too little depth

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** `scipy.signal.fftconvolve` of a float64 salinity of 35 ± 0.1 with a float32 kernel of 3 × 3 is refused at a depth of 1. With a float64 kernel it runs.

**Cause.** SciPy transforms the kernel in float32, with errors that depend on the block's size and do not follow the input. They are a share of the offset, which [the least tolerance](depth-check-refuses-the-rounding-of-weights.md) leaves out.

**Fix.** Where the two blocks differ, the function is also given a level input, which is all offset. What it makes differ there is taken off, if that is below 2^-22 of the largest result and 2^-10 of the result's range.
A first attempt had only the first of those conditions, and passed a filter of five cells at a depth of 1 on 1027.8 ± 0.0003, with seams of 2.1 standard deviations.

**Test.** `test_likely_mistakes.py::test_nor_is_the_rounding_of_a_kernel_of_floats_on_doubles_with_an_offset`. `test_but_a_seam_in_deep_water_that_is_no_larger_is_refused` guards the other conditions.

**Review.** A reviewer tried 25 mixes of three filters, their depths and five fields with offsets, some with land. Five passed, and none of those was wrong by more than about 0.01% of the result's standard deviation.

**Cost.** Two more calls of the function where the blocks differ. A true seam that meets all three conditions passes, such as the far tail of a Gaussian that pads with zeros.
Of 196 mixes of fields, filters, depths and blocks, none that passes only now was wrong by more than 0.15% of the result's standard deviation. On density the kernel is still refused, and rightly: it makes seams of 1% to 140% of that.
