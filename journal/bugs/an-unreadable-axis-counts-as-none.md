# An axis whose coordinate could not be read counted as one without

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A search of [the readers for what they drop](../stated-settings.md).

**How it showed.** Depths in float16 became 0, 1, 2 in the catalog, and files were joined without comparing such a coordinate.

**Cause.** `Series` passed over any coordinate that it could not read.

**Fix.** It refuses an axis's own coordinate with the reason, unless that is text, which is compared as labels.

**Test.** `test_stated_settings.py::test_an_axis_that_cannot_be_read_is_not_taken_for_none`

**Cost.** None.
