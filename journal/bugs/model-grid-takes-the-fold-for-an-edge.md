# `ModelGrid` took the north fold for an edge

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** A vortex on the fold had a least W of -7.6e-10, against the census's -1.24e-9. Areas counted NEMO's repeated rows.

**Cause.** Only the census's own kernels knew the fold.

**Fix.** Repeated points get the velocities of their twins, and no area.

**Test.** `test_census_geometry.py::test_a_model_grid_goes_on_across_the_fold`
