# A late day is appended out of order if its date is not decoded, or lies beside the dimension

Group: output. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of the census and its appends. It contradicts the guide to `compute`.

**How it showed.** `compute(append_dim=)` put a late day at the end of a record, if the files were opened with `decode_times=False`, or had their dates in `ocean_time(time)`.

**Cause.** Only decoded dates in the dimension's own coordinate were compared with the record's last.

**Fix.** Numbers in units "since" a date are compared too, and so are dates beside a dimension with "time" in its name. To compare all dates beside a dimension would refuse the profiles of a second float, which begin before the first one's end.

**Review.** An independent check showed that this took a fill value for an early date, and "days since onset" for dates. Both pass again (`test_numbers_that_are_no_dates_are_not_compared`).

**Cost.** A script that appended such days out of order is now refused.

**Test.** `test_encodings.py::test_so_is_one_that_is_no_index_of_dates` and `test_but_profiles_are_appended_in_any_order`.
