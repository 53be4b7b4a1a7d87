# A copy of an undecoded Dataset lost its coordinates, and its eddies moved

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the census and its outputs. It breaks promise 94.

**How it showed.** After `decode_cf=False`, `decode_coords=False` or `reset_coords()`, `compute` wrote no `coordinates`. The census of such a copy of MOM5 took the nominal axes, 3° away.

**Cause.** That attribute was made anew, from xarray's coordinates alone.

**Fix.** One function makes it for the blocks and for small results. It also keeps those names of the input's attribute that the output has on fitting dimensions. Its first version raised a `ValueError` for an attribute of that name that held numbers.

**Test.** `test_census_of_copies.py::test_a_copy_names_coordinates_that_xarray_has_not_decoded`
