# `advect` swapped the axes of a flow that was stored as `(xC, yC)`

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A particle ended at x = 1.105 where it belonged at 1.3.

**Cause.** Those names were not known, so the first dimension was taken for y.

**Fix.** They are known now, and so are `xG`, `xF`, `easting` and `xi_rho`, with their partners.

**Test.** `test_likely_mistakes.py::test_axes_are_known_by_the_names_that_models_give_them`

**Cost.** None.

**Review.** The names [swapped a vertical section](advect-swaps-the-axes-of-a-vertical-section.md), which is mended.
