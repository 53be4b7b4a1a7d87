# Appended hours are stored as fractions of the record's days

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Looking elsewhere for the mistake of [joined files](joined-files-give-dates-that-the-input-lacks.md).

**How it showed.** A record of several snapshots that counts days is extended with hourly files. Its NetCDF or Zarr catalog and its labels then hold fractions, which xarray may decode a nanosecond early. Alignment would drop those snapshots.

**Cause.** An append keeps the record's unit of time, since it copies the earlier rows as they are stored. No float64 holds a 24th exactly.

**Fix.** If times had to be converted, the append counts them in the longest unit in which they are whole, as a run over all files does. The writers of NetCDF and Zarr convert the times that they keep. A killed job may leave outputs in two units, so the notes are converted before they are compared.

**Cost.** The append that changes the unit writes all chunks of a Zarr catalog again. A program that reads the stored numbers must heed `units`.

**Test.** `test_appended_times.py`, and `test_census_times.py::test_hours_are_appended_exactly_to_several_days`.
