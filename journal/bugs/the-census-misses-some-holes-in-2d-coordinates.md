# The census misses some holes in 2-D coordinates

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reading of the list of limits, and then of the code.

**How it showed.** One or two outermost rows that lay far from the others counted as their neighbors, which changed the cells and the area of an eddy there. No hole at all was seen if a point of one of three lines lacked its position, as NEMO's land may.

**Cause.** A hole beside the outermost rows was passed over, since refusing it would refuse HYCOM's unused last row. A missing position made the distances along a whole line unknown.

**Fix.** Such rows lose their positions, and so are land, which is right for both kinds of file. A line is judged by the steps that it knows, and more lines are asked where the first three do not know.

**Test.** `test_outermost_rows_beyond_a_hole_are_land` and `test_land_without_coordinates_hides_no_hole` in `test_census_geometry.py`.

**Cost.** A grid with missing positions has up to 12 more rows of its coordinates read at the start. More columns are read only if a hole is suspected.
