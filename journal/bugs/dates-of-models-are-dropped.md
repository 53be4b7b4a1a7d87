# The calendars and epochs of some models gave no dates, or wrong ones

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of 05d6177e. The wrong dates came up in the search that followed.

**How it showed.** `THIRTY_DAY_MONTHS` and `days since 1980` gave no column `date`. A calendar in `calendar_type`, or given as a number or by `month_lengths`, was taken for the standard one. A missing time left out all dates without a word, and Zarr's default `fill_value` made the time 0 such a one.

**Cause.** Only CF's spellings were known, and only `calendar` was looked at.

**Fix.** `respell_times` rewrites the others as files are read, so outputs have CF's. A warning names the calendar, the units or the snapshot that gives no date. A record that was begun without dates is appended to without.

**Test.** `test_stated_times.py`, `Calendar.KnowsTheEpochsOfModels` and the fuzzer `time_units_fuzz`.

**Cost.** None.
