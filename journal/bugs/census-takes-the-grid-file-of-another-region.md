# The census took the grid file of another region

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** With MOM6's 1-D axes, eddies of the Gulf Stream were put off South Africa.

**Cause.** A grid file was compared only with 2-D coordinates.

**Fix.** The 1-D axes that both files have are compared too. A grid file without any cannot be compared, since a field's axes may be only nominal.

**Test.** `test_contradictions.py::test_so_is_the_grid_file_of_another_region_beside_fields_with_plain_axes`

**Cost.** None.
