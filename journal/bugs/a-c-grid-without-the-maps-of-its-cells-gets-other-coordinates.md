# A C-grid gets other coordinates once no file that the census sees has the maps of its cells

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The author of [the fix for renamed maps](renamed-maps-of-a-c-grid-are-passed-over.md). It is what remains of [a wider bug](dropped-maps-of-a-c-grid-are-passed-over.md).

**How it showed.** `ds[["uo", "vo"]]` of a bent grid laid out as MOM6 was written to a file. Its census had the places of the nominal axes, with status 0.
A Dataset that remembers no file with the maps is the same input.

**Cause.** Without the cells' maps, `find_coordinates` falls back to u's own coordinates, as it must for output that comes without its grid file.

**Attempts.** Maps that are still in a file, under any name, or in the file that a Dataset remembers, [are now found](dropped-maps-of-a-c-grid-are-passed-over.md).
No fix is left to try. Once they are gone, a bent grid and a regular one have the same numbers, and the regular one's catalog is right.
Where u and v have maps of their own faces, the places stay true, and only the outermost cells are lost. Such a file is the same as a model's without its grid file, as is one of NEMO whose `glamt` was renamed.

**Fix.** Staggered velocities on 1-D axes in degrees are refused unless a known pair or `--x` and `--y` give the cells, and the message has the names to give. The case of maps at the faces is no bug: those places are true, and the outermost cells lack a neighbor in any case.

**Test.** `test_census_datasets.py::test_nor_are_nominal_axes_taken_for_the_cells_once_no_file_has_the_maps`
