# An eddy on the seam was cut in two if land had no coordinates

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** With `--select y=5:65`, an eddy of 243 km became two, of 111 and 76 km.

**Cause.** Rows without positions counted as open, and a selection looked for the seam afresh.

**Fix.** The shares for the seam, the fold and a cap's ends are taken among the rows or columns that have positions. A selection of whole rows inherits the seam, and keeps the two rows that show a fold. The definition and the reference had the same mistake.

**Test.** `test_census_geometry.py::test_land_without_coordinates_does_not_open_the_seam`, `test_a_selection_of_whole_rows_keeps_the_seam`
