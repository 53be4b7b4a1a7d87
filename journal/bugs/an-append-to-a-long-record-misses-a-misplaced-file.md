# An append to a long record misses a misplaced file

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** One of 300 daily files was replaced by one of another date. `census --append` on all of them ended with status 0, and without that snapshot. With 30 files it was refused.

**Cause.** That of the same bug of `--select`. The dates of a long record are presumed from a sample of its headers, and verified as each file is read. An append leaves the earlier files unread.

**Fix.** An append to an existing record reads all headers first.

**Test.** `test_census_append.py::test_the_earlier_files_of_a_long_record_are_opened_once_for_their_dates`.

**Cost.** One header for each file that is given, which in a bucket is at least one request. Give only the files from the catalog's last snapshot on to avoid that.
