# A census that cannot write its map has already replaced its catalog

Group: output. Kind: broken promise. Rank: 3. State: open.

**Found by.** The developer of the two phases of publishing, by reading.

**How it showed.** The disk was full for the map. The census exited with status 1, and its new, whole catalog lay beside the earlier map.

**Cause.** The map is drawn in `finish`, from the published catalog, so it has no part in the first phase.

**Attempts.** None was built. The map would have to be drawn from the sealed draft, but in a bucket that is a set of parts which no reader can open. Or the job could gather the last 200,000 rows beside the catalog, and the map could then be an output like the others.

**To avoid it.** After status 1, make room and run `blockwork resume`, which draws the map.

**Test.** `test_publishing.py::test_a_census_that_cannot_write_its_map_replaces_no_output`

**Cost.** None.
