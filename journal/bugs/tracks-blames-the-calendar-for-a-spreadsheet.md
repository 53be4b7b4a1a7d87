# `tracks` named the wrong cause for a catalog that was saved again

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** `1/20/2020` was blamed on the calendar, and semicolons on a missing column. Quoted numbers, blank last lines and the real ids that `where()` leaves were refused.

**Cause.** A text that is no date was not told from a date that the calendar lacks, and the reader knew only Blockwork's own CSV.

**Fix.** The first two refusals name the cause. The other forms, and a byte-order mark, are read.

**Test.** `test_tracks_of_saved_catalogs.py`
