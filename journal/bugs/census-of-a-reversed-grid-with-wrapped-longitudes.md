# The census passed a reversed grid whose longitudes had been wrapped or rounded

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A curvilinear Dataset that was reversed along y gave 134 eddies for 102, once its longitudes were taken modulo 360.

**Cause.** Three points were looked for in the file by exact equality, and the check passed if one was not found.

**Fix.** Points match within a quarter of a cell and modulo 360, in three places. If none is found, the handedness of the two grids is compared. That does not show a grid that was both shifted and reversed along both axes.

**Test.** `test_one_route.py::test_a_reversed_grid_is_refused_also_if_its_longitudes_were_changed`

**Review.** A reviewer looked only for wrong refusals: real altimetry, POP and MITgcm, each plain and changed in five ways, gave the same counts and refusals as at c3405da.

**Cost.** None.
