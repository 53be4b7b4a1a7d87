# `map_overlap` takes the rounding of a float32 kernel, on doubles with an offset, for too little depth

Group: library. Kind: broken promise. Rank: 3. State: open.

**Found by.** A tester of the library's fixes.

**How it showed.** `scipy.signal.fftconvolve` of a float64 salinity of 35 ± 0.1 with a float32 kernel of 3 × 3 is refused at a depth of 1. With a float64 kernel it runs.

**Cause.** SciPy transforms the kernel in float32, with errors that depend on the block's size and do not follow the input. They are a share of the offset, which [the least tolerance](depth-check-refuses-the-rounding-of-weights.md) leaves out.

**Attempts.** A least tolerance of 2^-22 of the largest result let this pass, and the tests of offsets too. But it also passed a filter of five cells at a depth of 1 on 1027.8 ± 0.0003, with seams of 2.1 standard deviations. A wrong answer is worse, so it was taken out.

**To avoid it.** Give the kernel the field's type.

**Test.** `test_likely_mistakes.py::test_nor_is_the_rounding_of_a_kernel_of_floats_on_doubles_with_an_offset`

**Cost.** None.
