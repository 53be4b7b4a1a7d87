# A selection of times misses a misplaced file of a long record

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check left it as a lead.

**How it showed.** Of 150 daily files, number 113 held a date of the third week. The whole census was refused for that. With `--select time=` on that week it ended with status 0, and without that snapshot.

**Cause.** The dates of a long record are presumed from a sample of its headers, and verified as each file is read. A selection leaves most files unread.

**Fix.** With a range of times, all headers are read first.

**Test.** `test_census_select.py::test_the_other_files_of_a_long_record_are_opened_once_for_their_dates`.

**Cost.** One header for each file of the record, which in a bucket is at least one request. Give only the files of the period to avoid that.
