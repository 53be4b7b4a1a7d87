# The polarity of an eddy that is symmetric about the equator depends on the blocks

Group: library. Kind: broken promise. Rank: 3. State: open.

**Found by.** [An independent check of sliding and stripes](../reviews/sliding-and-stripes.md). It breaks promise 93.

**How it showed.** Of 60 analytic vortices on the equator, 22 had another `polarity` with seven blocks than with one. Their `rotation` was the same.

**Cause.** The polarity is the sign of `rotation * y`. Such an eddy's `y` is 0 or about 1e-17, by the order of its sums. It is really neither cyclonic nor anticyclonic.

**To avoid it.** Go by `rotation` there.

**Test.** `test_known_issues_in_python.py::test_eddies_on_the_equator_have_one_polarity_for_any_blocks`, which is expected to fail.
