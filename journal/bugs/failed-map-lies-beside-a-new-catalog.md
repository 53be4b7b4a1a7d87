# A census that cannot write its map has already replaced its catalog

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The developer of the two phases of publishing, by reading.

**How it showed.** The disk was full for the map. The census exited with status 1, and its new, whole catalog lay beside the earlier map.

**Cause.** The map is drawn in `finish`, from the published catalog, so it has no part in the first phase.

**Fix.** The map is an output like the others. The blocks send it the rows of the last snapshots (at least 16, and 2^28 cells of the surface), and it is drawn from the last 200,000 of those when it is sealed.

**Test.** `test_publishing.py::test_a_census_that_cannot_write_its_map_replaces_no_output`

**Review.** The map had the pixels of the earlier build's from a NetCDF catalog, also with 480,586 eddies in 40 windows. It was drawn under `--check`, to a bucket, and for grids of land alone, of one column, and with missing coordinates.

**Cost.** Those rows go through the log, at 48 bytes each. A long series with very few eddies shows shorter tracks. If matplotlib fails, the catalog too waits for a resume.
Like any output, the map has a staging area while the job runs, and a script that draws two maps to one path cannot be resumed past the first.
