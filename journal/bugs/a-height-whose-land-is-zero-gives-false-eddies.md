# A height whose land is 0 gives false eddies, without a word

Group: input. Kind: wrong answer. Rank: 3. State: open.

**Found by.** An independent check of [the merged changes under faults](../reviews/rounds-tiles-and-contours.md).

**How it showed.** A sea of 80 × 80 cells stood 0.3 m high, with one vortex and an island of 15 × 15 cells that held 0.
`blockwork contours` ended with status 0 and 9 eddies a day, of which six lay on the island or at its coast. With NaN on the island it found 3.
`blockwork census --ssh adt` gave 24 rows for 4. Land of -1, -9.99 or 1e20 was refused by `contours`.

**Cause.** The checks for lost land pass over the value 0, and the manual leaves it to `--zero-is-land`.
That suits velocities, which may be at rest. But in a height the coast becomes a cliff, and the filter makes eddies of its corners.

**Attempts.** None. Left to try: for a height, judge a flat patch of 0 with a sharp edge like one of any other value, and name `--zero-is-land` in the message.
The patch need not hold the least or the greatest value, which are all that `apps/census/input/lost_land.cpp` looks at.

**To avoid it.** Give `--zero-is-land` or `--mask`. With the first, the atlas had the 3 right eddies.
