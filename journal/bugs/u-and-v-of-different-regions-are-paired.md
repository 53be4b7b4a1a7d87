# `u` and `v` of different regions were paired

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `u` of the Pacific went with `v` of the Atlantic, if their shapes differed by one.

**Cause.** Regions were compared only on the way to the stagger, which those shapes settle.

**Fix.** They are compared first.

**Test.** `test_contradictions.py::test_u_and_v_of_different_regions_are_refused_whatever_their_shapes`

**Cost.** None.
