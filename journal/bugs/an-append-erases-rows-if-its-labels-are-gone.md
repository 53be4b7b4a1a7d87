# An append erases rows if the labels were deleted

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** The labels were deleted, and so were the files of two days. The next append began a new catalog without those days, with status 0.

**Cause.** Files counted as the whole record if they had its first time.

**Fix.** The note lists the record's times. Every snapshot that a job makes again must be among those of its files.

**Cost.** The note's format gains the list of times, so it grows with the record. Notes of format 1 are still read.

**Test.** `test_appended_dates.py::test_a_record_is_begun_anew_only_from_files_that_have_all_its_days`, `test_a_day_that_is_missing_among_those_read_again_is_named`

**Review.** A check of the fix found three gaps, each of which is closed. Files without dates still passed for the whole record; they must now be the same files. Snapshots whose dates an older note lacks were not counted.
And a job that was killed while it made the outputs again left them with two origins; the note now keeps the earlier one too.
