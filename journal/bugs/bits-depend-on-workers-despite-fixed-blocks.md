# With windows, the last digits of `job.reduce` depend on the workers although `blocks` is given

Group: library. Kind: broken promise. Rank: 3. State: open.

**How it showed.** Means over time differed in their last digits between one worker and three.

**Cause.** `Job.like` chooses the length of the windows from the workers and their memory, and a reduction outside `each_window` adds up each block's cells across the windows.

**Attempts.** Nothing has been tried. A fixed length would have to suit the least memory, and would leave a large job one block in each window. The fix is to merge within each window, and to combine the windows along one fixed tree.

**To avoid it.** Give the length of the windows too, as in `bw.Job(..., windows=bw.Windows("time", 8))`.

**Test.** `test_windows.py::test_for_given_blocks_no_bit_of_a_reduction_depends_on_the_workers`

**Cost.** None.
