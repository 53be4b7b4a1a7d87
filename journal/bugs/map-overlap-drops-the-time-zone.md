# `map_overlap` drops the time zone

Group: library. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of the calls on xarray.

**How it showed.** Local midnights came back as plain UTC, on the day before. Intervals and periods came back as text.

**Cause.** The result took its coordinates from the file.

**Fix.** It has the field's own where a file cannot hold their type. The check's script asked for `.time.dt.day`, which xarray 2026.9 refuses for any dates with a zone, also those of the input. So the test compares the index. See [the design](../encoding-outputs.md).

**Test.** `test_encodings.py::test_the_result_of_map_overlap_has_the_fields_own_labels`
