# `tracks` refuses a CSV with ids such as 3.0, or with empty rows

Group: input. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** Saving a catalog again in 74 ways, as people and spreadsheets do. None was misread.

**How it showed.** pandas writes whole numbers as `3.0` after `where`, and a spreadsheet leaves rows of commas. Both were refused.

**Cause.** The reader took only digits for a whole number, and passed over blank lines only at the end.

**Fix.** It takes both, and spaces around a number or a column's name.

**Test.** `test_tracks_of_saved_catalogs.py::test_or_ids_that_are_reals_and_empty_rows_among_the_others`.

**Cost.** A look at the first character of each line and at the ends of each number.
