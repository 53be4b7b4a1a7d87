# `job.label` selects other cells than NumPy does

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** For float32 cells in the state, a bound of float64 selected one cell where NumPy and `bw.label` select three.

**Cause.** The type of the cells is not known when the step is declared, so the engine rounded the bound to it.

**Fix.** The bound is made for the type of each array that is found.

**Test.** `test_label.py::test_a_bound_selects_the_cells_of_a_state_that_numpy_does`

**Cost.** None.
