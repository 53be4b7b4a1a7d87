# Marks, packings and signs of an unexpected form were dropped

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A search of [the readers for what they drop](../stated-settings.md).

**How it showed.** With `_Unsigned` = "false", which xarray writes, negative velocities became large positive ones. A boolean `_Unsigned`, a range that was text, and a mark that was an object of JSON were ignored. Of several scales, the first served all cells. The types that NCZarr lists for attributes were ignored, so a range of real numbers was taken for one of stored integers.

**Cause.** Each attribute was looked for in one form, and had a default.

**Fix.** Each is used as it is meant, or the variable is refused with the attribute's name.

**Test.** `test_stated_settings.py::test_an_attribute_that_cannot_be_used_is_refused` with its neighbors, and `test_writers.py`.

**Cost.** None.
