# A Parquet catalog that begins before 1582 cannot be extended past that year

Group: output. Kind: broken promise. Rank: 5. State: fixed.

**Found by.** An independent check of outputs. It broke promise 233.

**How it showed.** The append computed its rows, and then failed, since the catalog "has other columns".

**Cause.** Dates are timestamps only if all are Gregorian. The job judged that by its own dates, and the record's were text.

**Fix.** It also looks at the record's first date, which the note has. So does the table that `bw.census` returns.

**Test.** `test_appended_dates.py::test_a_record_that_begins_before_1582_keeps_its_dates_as_text`.

**Cost.** None.
