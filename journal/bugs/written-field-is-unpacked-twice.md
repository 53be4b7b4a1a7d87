# A field that is written with the `attrs` of a packed variable is unpacked twice

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** `write_field` was given the cells and the `attrs` of a variable of `bw.open`. The job exited with 0, and xarray read 20.2575 where 25.75 had been written.

**Cause.** The variable's values were unpacked, but its `attrs` still had `scale_factor` and `add_offset`.

**Fix.** As in xarray, the `attrs` describe the values: those of the packing are left out, with the fill value and the valid range, which are in stored units. A view of the stored integers keeps them.

**Test.** `test_outputs.py::test_a_field_with_the_attributes_of_a_packed_variable_is_unpacked_once`

**Review.** A reviewer ran the case that first showed it, which passes, and read the change. [In C++](a-field-written-in-cpp-is-unpacked-twice.md) the same remained.

**Cost.** A script that reads `attrs["scale_factor"]` must ask the view of the stored integers, or xarray.
