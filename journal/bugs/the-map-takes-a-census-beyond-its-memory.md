# `--map` took a census beyond its `--memory`

Group: base. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** An independent check of the operator's tools. It broke promises 99 and 100.

**How it showed.** Under `--memory 150M`, a census of 1000 x 2000 cells took 206 to 285 MB at its end. Where that limit is enforced, it would have been killed after all of its work.

**Cause.** The census's estimate left out the Python that draws the map. That took 91 MB for a tiny grid, 187 MB for the most cells that a map shows, and 196 MB for the most eddies.

**Fix.** matplotlib cannot be made to fit, so the census is refused before it starts, and names the memory that the map needs: 150 MB, and 280 bytes for each cell that is drawn.

**Test.** `test_census_map.py::test_a_map_that_cannot_fit_in_memory_is_refused_at_once`

**Cost.** A census with `--map` needs a `--memory` of up to 284 MB.
