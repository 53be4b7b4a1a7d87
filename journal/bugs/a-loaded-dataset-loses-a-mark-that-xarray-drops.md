# A loaded Dataset lost a mark that xarray had dropped

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** [An independent check](../reviews/readers-and-maps-after-05d6177e.md) of the fixes that followed 05d6177e.

**How it showed.** A store with both a `fill_value` and a `_FillValue` of -99, or of -9999 on packed integers, gave an empty catalog after `.load()`. A cut or loaded file of `ncpdq` whose land is lost passed, although its path is refused.

**Cause.** The census gave a field the dropped mark only if it read the cells from the store. And it took the refusal of the file for one of a format that only xarray reads.

**Fix.** Each velocity, height or measured variable that remembers its encoding gets the `_FillValue` that its file states. The refusal of a NaN on packed integers is passed on, unless the script has masked some cells.

**Test.** `test_stated_settings.py::test_a_dataset_gets_the_fill_value_that_xarray_drops` and `test_a_dataset_does_not_hide_that_ncpdq_has_lost_the_land`

**Cost.** The header of each field's first file is read once more.
