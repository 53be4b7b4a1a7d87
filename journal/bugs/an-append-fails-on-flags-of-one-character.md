# An append fails on flags of one character

Group: library. Kind: crash. Rank: 3. State: fixed.

**Found by.** An independent check of [the new encodings](../encoding-outputs.md).

**How it showed.** The second append of a variable of type S1 raised a `ValueError`. No release had this.

**Cause.** xarray's decoder joined the characters along time into one text.

**Fix.** Text is not decoded, and characters are joined only in NetCDF, where they have a dimension of their own.

**Test.** `test_encodings.py::test_flags_of_one_character_are_appended`
