# Appended hours are stored as fractions of the record's days

Group: input. Kind: wrong answer. Rank: 3. State: open.

**Found by.** Looking elsewhere for the mistake of [joined files](joined-files-give-dates-that-the-input-lacks.md).

**How it showed.** A record that counts days is extended with hourly files. Its NetCDF or Zarr catalog and its labels then hold fractions, some of which xarray decodes a nanosecond early. Alignment drops those snapshots.

**Cause.** An append keeps the record's unit of time, since it copies the earlier rows as they are stored. No float64 holds a 24th exactly.

**What was considered.** Another unit needs the earlier rows to be rewritten, which the writers cannot do yet. Seconds for every record would change the numbers of all users. A refusal would reject an ordinary append.

**To avoid it.** Round with `.dt.round("s")`, or use `bw.open_labels`, which allows for it. The dates of CSV and Parquet are right.

**Test.** `test_census_times.py::test_appended_files_in_other_units_keep_their_dates_exactly`, which is expected to fail.
