# A track with a missing time has a speed of almost 0

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of outputs, as a lead.

**How it showed.** xarray had saved a catalog in which a track's first time was NaT. Its `mean_speed` was 7e-15 m/s, and not NaN.

**Cause.** xarray stores NaT as the least int64, without a fill value. `tracks` took that for a time.

**Fix.** It takes that number for a missing time.

**Test.** `test_tracks_of_saved_catalogs.py::test_a_track_with_a_missing_time_has_no_speed`.

**Cost.** One comparison for each eddy.
