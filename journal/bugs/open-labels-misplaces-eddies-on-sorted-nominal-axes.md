# `open_labels` misplaced eddies if the nominal axes of a bent grid were sorted

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the census. It broke promise 227, and the last release has it too.

**How it showed.** A grid had its maps in a static file, as MOM6 has. After `assign_coords(xh=xh % 360).sortby("xh")` on `like`, the mean height in an eddy was 0.000 m for 0.844 m.

**Cause.** Such a grid is matched by position. `like` had no maps to compare, and the labels had nothing of the input's 1-D axes.

**Fix.** The labels of a curvilinear grid keep 16 values of each of those axes, in the attributes `input_j_samples` and `input_i_samples`. A `like` without maps is refused if it has them all, but at other places. That shows any roll, and so any sorting of a wrapped axis. A file of labels from an earlier release lacks them, and is matched as before.

**Test.** `test_lining_up_labels.py::test_the_nominal_axes_of_a_bent_grid_may_get_other_values_but_no_other_order`.

**Cost.** A global axis that was only relabelled by a whole number of cells looks rolled, and is refused too.
