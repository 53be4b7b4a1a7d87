# A lazy field's cells were cast to the type that it only declared

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** With `output_dtypes=[x.dtype]` and a function that returns float64, a mean was 0.0 for xarray's 0.399.

**Cause.** Dask does not hold a chunk to its array's type, and the cast checked only for large integers.

**Fix.** A cast that would change a value is refused, with the remedy. The type must be known when the plan is made, and only computing every chunk would tell it.
Doubles are now [rounded to a declared float32](../overlap-depth.md#types), since refusing them stopped ordinary fields.

**Test.** `test_masks.py::test_a_lazy_field_is_not_forced_into_a_declared_type_that_cannot_hold_it`

**Review.** A reviewer compared the declared and computed types of some 45 operations of xarray, on float32 and int16. Only [interpolation](interp-of-float32-is-refused.md) differs, and was wrongly refused.

**Cost.** Such a field needs its true type, or `.astype("float64")`. The refusal comes when the first such chunk is read.
