# A field that `ncpdq` had packed with a fill value of NaN lost its land, or all its values

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of 05d6177e. The second form came up in `test_writers.py`.

**How it showed.** xarray marks land with NaN. If the first cell is land, `ncpdq` then writes a `scale_factor` of NaN, and the catalog was empty. Otherwise it stores land as 0, which we read as water that moves at `add_offset`.

**Cause.** Nothing checked the scale, and a mark of NaN on integers was dropped.

**Fix.** Both are refused, with the `ncatted` that mends the original. Taking 0 for land would also mask the water that packs to 0.

**Test.** `test_writers.py`, and `test_stated_settings.py::test_a_dataset_with_a_scale_of_nan_is_refused`.

**Cost.** Such a file needs its `_FillValue` deleted even if it has no land. xarray drops that attribute, so a Dataset of the second form that was cut or loaded is not refused for it.
