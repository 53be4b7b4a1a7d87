# Any call refused a lazy float32 field after `interp`

Group: library. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** `bw.reduce(sst.interp(x=...), "mean")` raised BadInput about `output_dtypes`, and so did `resample(...).interpolate()`. Both had been right before [casts were checked](lazy-cells-are-cast-to-the-declared-type.md).

**Cause.** xarray declares float32 for an interpolation, and computes float64.

**Fix.** A float32 field whose graph holds an interpolation is read as float64, which gives just the cells that xarray computes.

**Test.** `test_masks.py::test_an_interpolation_has_the_doubles_that_xarray_computes_though_it_declares_floats`

**Cost.** Results that have the field's type are float64 then, also for `method="nearest"`. It knows the layer by xarray's name for it; if that changes, the field is refused again and the test fails.
