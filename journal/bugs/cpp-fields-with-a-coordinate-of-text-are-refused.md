# In C++, two fields from different files were refused if a coordinate held text

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** Matching them threw "'x' does not hold integers, float32 or float64", as it would for named members or basins. That came with [an earlier fix](cpp-fields-are-matched-upside-down.md).

**Cause.** The check of their order read the text as numbers.

**Fix.** It reads only numbers. Text is matched by position, as before.

**Test.** `FieldTest.ACoordinateOfTextIsMatchedByPosition`

**Review.** A reviewer only read the change, and ran its test.

**Cost.** None.
