# A seam was missed if the sampled rows lacked coordinates

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A grid in which nine rows of ten close was not periodic.

**Cause.** A row without positions counted as open.

**Fix.** It counts as doubt, and all rows are then read.

**Test.** `test_contradictions.py::test_a_seam_is_found_although_the_sampled_rows_lack_coordinates`

**Cost.** Every machine reads all coordinates of such a grid.
