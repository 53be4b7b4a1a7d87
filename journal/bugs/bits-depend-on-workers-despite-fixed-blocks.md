# With windows, the last digits of `job.reduce` depended on the workers although `blocks` was given

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Means over time differed in their last digits between one worker and three.

**Cause.** `Job.like` chooses the length of the windows from the workers and their memory, and a reduction outside `each_window` added up each block's cells across the windows.

**Fix.** Outside `each_window`, a block takes a run of the whole grid's blocks, whose length is a power of two, and merges their sums along the merges' fixed tree. So the tree is the same for every length of the windows.
That holds for the default order of the blocks. One that is given to `job.order` is an order of one window's blocks, so give `bw.Windows` its length too.

**Test.** `test_windows.py::test_for_given_blocks_no_bit_of_a_reduction_depends_on_the_workers`, `test_nor_on_the_length_of_the_windows`

**Review.** A reviewer ran nine reductions on each of 14 random grids, with windows along any axis, ghosts and groups. All equalled xarray's, and no bit changed with the length of the windows.

**Cost.** Up to half of the blocks get no share in such a step, and a block holds one partial result for each level of its branch. The time was not measured.
