# `chunks` fails if a coordinate has other chunks than its field

Group: library. Kind: crash. Rank: 3. State: fixed.

**Found by.** The property test of encodings.

**How it showed.** `compute(chunks=)` raised xarray's `ValueError` about inconsistent chunks.

**Cause.** It asked a DataArray for its chunks, which includes those of its coordinates.

**Fix.** It asks each variable. See [the design](../encoding-outputs.md).

**Test.** `test_encodings.py::test_a_coordinate_may_have_other_chunks_than_its_field`
