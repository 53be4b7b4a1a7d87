# Times of Zarr's own type for dates counted as no times

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of 05d6177e.

**How it showed.** Tracks ran across a gap of a year, stores in the wrong order were joined, and the catalog had no dates. Times that were text or float16 did the same.

**Cause.** A time coordinate that held no numbers counted as absent.

**Fix.** Dates and durations of NumPy are read as integers with CF's units; months and years become days as they are decoded. A series whose times are of any other type is refused, unless `--ignore-dates` is given.

**Test.** `test_stated_times.py::test_zarrs_own_dates` and `test_times_that_cannot_be_read_are_refused`.

**Cost.** Files whose only times are text now need `--ignore-dates`. A record that was made from Zarr's own dates has no times, and must be made again before it is appended to.
