# A stagger, or another region, was missed if the sampled rows lacked coordinates

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the known limits, by reading.

**How it showed.** On a grid of 400 by 400 whose 16 sampled pairs of rows had no positions, a C-grid was taken for a B-grid, and `v` of another region was accepted.

**Cause.** The median of a sample was believed, however few of its points had a say.

**Fix.** It counts only if over half of the sample's points agree with it. Otherwise all rows are read.

**Test.** `test_contradictions.py::test_so_are_a_stagger_and_another_region`

**Cost.** Every machine reads all coordinates of such a grid.
