# The polarity of an eddy that is symmetric about the equator depends on the blocks

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** [An independent check of sliding and stripes](../reviews/sliding-and-stripes.md). It breaks promise 93.

**How it showed.** Of 60 analytic vortices on the equator, 22 had another `polarity` with seven blocks than with one. Their `rotation` was the same.

**Cause.** The polarity is the sign of `rotation * y`. Such an eddy's `y` is 0 or about 1e-17, by the order of its sums. It is really neither cyclonic nor anticyclonic.

**Fix.** A latitude within 1e-9 degrees counts as 0, for which the definition says anticyclonic. An empty polarity would be truer, but `tracks` takes that for the sign of a plane in a CSV.

**Test.** `test_census_geometry.py::test_eddies_on_the_equator_have_one_polarity_for_any_blocks`
