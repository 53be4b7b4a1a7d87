# A height whose land is 0 gives false eddies, without a word

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of [the merged changes under faults](../reviews/rounds-tiles-and-contours.md).

**How it showed.** A sea of 80 × 80 cells stood 0.3 m high, with one vortex and an island of 15 × 15 cells that held 0.
`blockwork contours` ended with status 0 and 9 eddies a day, of which six lay on the island or at its coast. With NaN on the island it found 3.
`blockwork census --ssh adt` gave 24 rows for 4. Land of -1, -9.99 or 1e20 was refused by `contours`.

**Cause.** The checks for lost land pass over the value 0, and the manual leaves it to `--zero-is-land`.
That suits velocities, which may be at rest. But in a height the coast becomes a cliff, and the filter makes eddies of its corners.

**Fix.** In the first plane of a height, a patch of 0 with a sharp edge is refused as one of any other value is, whatever marks the file has. The message names `--zero-is-land`, with which the atlas had the 3 right eddies.

**Limit.** Land that is only a few cells, or that the first plane lacks, is still taken for water at a height of 0, as the file says.

**Test.** `test_land_that_is_zero_is_masked_or_refused`.
