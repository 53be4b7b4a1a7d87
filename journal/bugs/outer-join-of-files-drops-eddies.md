# What xarray's outer join had padded with NaN was land to the census

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** With one daily file of `v` missing, the census of `open_mfdataset` had no eddies on that day. With float32 axes in one file and float64 in another, it had none at all. Both had status 0.

**Cause.** The join fills what a file lacks with NaN. The only check looked at the first plane, for `u` and `v` with no cell in common.

**Fix.** The copy is refused if a snapshot has values of one velocity and none of the other, which has some elsewhere, unless both are lazy and read the same files. So is an axis with two points a hundred times closer than the next, of which only one has values; or a plane with values in eight lines or more, no two of them adjacent.

**Test.** `test_census_datasets.py::test_a_snapshot_that_a_join_has_padded_for_one_velocity_is_refused`, `test_census_datasets.py::test_axes_that_a_join_has_doubled_are_refused`

**Review.** A reviewer masked, coarsened, interpolated, cut unevenly and shifted in time Datasets that had not been joined. That showed [one false refusal](uneven-levels-are-taken-for-an-outer-join.md), which is fixed.
A reviewer doubled a lazy file and a lazy store that lack `v` in one snapshot, and neither was refused. Nor is an outer join of a lazy `u` with some snapshots of `v` from the same file: the others have no eddies.

**Cost.** The first plane is read twice more. A Dataset in memory is refused even if its one file lacked a velocity in a snapshot. A snapshot that lacks both velocities is still taken as it is: `.where` gives the same numbers.
That is the right answer for the data given. A reviewer found no eddies in that snapshot, as in a file with the same values, and as many eddies and cells in the others as without the padding.
