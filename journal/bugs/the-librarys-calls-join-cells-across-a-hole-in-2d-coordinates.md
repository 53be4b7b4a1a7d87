# The library's calls join cells across a hole in 2-D coordinates

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** Looking elsewhere for the mistake of [the north fold](halos-and-labels-take-the-north-fold-for-an-edge.md).

**How it showed.** A box across the seam of a curvilinear grid was cut with `where(..., drop=True)`. `label` and `map_overlap` joined its far sides, and parted it at the seam.

**Cause.** Holes and seams were looked for only in 1-D coordinates.

**Fix.** An axis that has no 1-D coordinate in degrees or lengths gets its holes and its seam from the field's maps, by the census's rule.

**Test.** `test_folds_and_maps.py::test_a_box_that_was_cut_by_its_maps_is_joined_at_the_seam_and_not_at_the_hole`.

**Cost.** One reading of the maps in each call that connects cells or has a halo.
