# One ocean, stored in many ways

2027-01-08

## The problem

The census was held to `reference/`, and both followed the same definition. Where that was wrong, as for rows that begin in the north or for millimetres, the two agreed and every test passed.
Each new way of storing a field also had a test of its own, so combinations of them had none.

## The choice

[The test](../tests/python/test_stored_oceans.py) draws about 25 choices from a seed: the region, the order and direction of the axes, the longitudes' seam and overlap, a hole, units, packing, how land is marked, names, extra axes, 1-D or 2-D coordinates, and the container.
The census, `label` and `advect` must find what [the flow's formulas](../tests/python/analytic_ocean.py) say. A refusal passes only if that way of storing is ambiguous, the message names the option, and the answer with the option is right.

| oracle | why not, or why |
| --- | --- |
| the reference | It shared the mistakes. It is now held to the census on the same files, so that the two do not drift apart |
| the catalog of the plainest way of storing | Ids, thresholds and last bits differ between layouts, and a mistake in all layouts would pass |
| the centre and radius of each vortex | It cannot say what is left of a vortex that an edge or a hole cuts, and those show whether anything connects across |
| **the exact W of each vortex, on the cells** | It needs no file, difference or labelling, and gives the place, area, strength, depths and track of whole and cut vortices alike |

Smoothing and finite differences put a place up to 0.03 radii off, an area up to 11%, and the least W at 83 to 90% of the exact one, in the cases that we printed. The test allows 0.1 radii, 20% and 70 to 100%.
The smallest mistake of units, knots for m/s, changes W by a factor of 3.8. The default threshold is used, since land that is read as a number makes no false eddy under a fixed one: a step in one direction has W >= 0.

## What it found

The first run was on the census that had just been rewritten on the description of a field, and whose own tests passed.

| way of storing | what happened |
| --- | --- |
| a globe with 2-D coordinates, stored as (x, y) | the seam was not found, and an eddy was cut in two, with status 0 |
| unmarked levels, followed by an extra axis of length 1 | the levels became snapshots, with status 0 |
| a scalar time, beside an extra axis of length 1 | the dates were lost |
| five axes, of which time or depth has one cell and an unusual name | that axis was left out in place of the extra one, so the depth was 0, or the files could not be joined |
| a Dataset whose maps are known only by their standard names | it was refused |

One failure was the oracle's. Components along the grid cannot be turned in the outermost cells, so a vortex on the edge loses one more column. A loose tolerance had hidden that in all but one seed of 400.

CI runs 80 cases, in about 25 seconds of processor time. `BLOCKWORK_SEEDS=0:1000` runs a thousand of each kind. It covers no staggered grid, which `tests/cluster/test_census_grids.py` holds to analytic vortices.
