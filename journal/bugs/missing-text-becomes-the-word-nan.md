# Missing text becomes the word nan

Group: output. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** After `reindex`, a missing name of a ship was written as "nan".

**Cause.** Objects were converted with `astype(str)`.

**Fix.** What is missing becomes an empty text, NaN or NaT, by the kind of the other values. Mixtures that no file can hold are refused. See [the design](../encoding-outputs.md).

**Test.** `test_encodings.py::test_missing_text_is_empty_and_other_mixtures_are_refused`
