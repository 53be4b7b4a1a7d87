# The census of a changed Dataset took unmasked land for water

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** It found 0 to 10 eddies of some 200 after `.where(region)`, `rename`, `coarsen` or `copy(data=...)` on a Dataset whose land xarray does not mask.

**Cause.** Any NaN was taken for proof that the land had been masked, a renamed field was not found in its file, and a field that still had its encoding was taken to be unchanged.

**Fix.** The field is compared with the file's land by its coordinates, and a renamed one with the file's velocity of the same initial. One that has its encoding but not its stored values is searched for patches of land, as a computed one is.

**Test.** `test_one_route.py::test_unmasked_land_is_refused_after_any_change`

**Review.** A reviewer looked only for wrong refusals: real altimetry, POP and MITgcm, each plain and changed in five ways, gave the same counts and refusals as at c3405da.

**Cost.** The first plane of a field's file is read whenever a Dataset is copied. A Dataset whose land was filled on purpose needs `.load().drop_encoding()`.
