# A halo of `apply` reached across a hole

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of the clients and connectors, at 66255f74.

**How it showed.** In a sorted box from 340 E to 20 E, a running mean took 19 E and 340 E for neighbors.

**Cause.** `apply` never asked for the holes of its axes.

**Fix.** It refuses a `depth` along such an axis, as `Job.like` does, and prints the `roll` or `isel` to give. It cannot choose: the function on the whole field would cross the hole, and no halo may.

**Cost.** Such a call is refused until the field is rolled or cut.

**Test.** `test_apply_labels.py::test_no_halo_reaches_across_a_hole`
