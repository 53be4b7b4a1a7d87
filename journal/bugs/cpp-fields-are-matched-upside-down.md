# In C++, the library matched two fields although one was reversed or transposed

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients, by reading.

**How it showed.** `map_overlap`, `label`, `reduce` and `advect` all took one variable whose latitude rose and another whose latitude fell, and on a square grid `u(y, x)` with `v(x, y)`.

**Cause.** A `Field` kept only the shape of its variable.

**Fix.** Those are refused when the step is declared. Coordinates that only differ are still matched by position, as in a Python plan, because C++ has no other way to pair a staggered grid or a later day. Arrays in a state have no coordinates to compare.

**Test.** `FieldTest.FieldsWhoseAxesAreReversedOrTransposedAreRefused`

**Review.** Files without coordinates, with NaN in one, rolled, staggered and in Zarr passed. Reversed and transposed ones were refused, a reversed Zarr store too. So was [a coordinate of text](cpp-fields-with-a-coordinate-of-text-are-refused.md), wrongly.

**Cost.** The coordinates of the first files are read before the job.
