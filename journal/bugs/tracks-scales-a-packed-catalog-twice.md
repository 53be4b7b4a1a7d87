# `tracks` scaled a packed catalog twice

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** 3.75 E was read from the trajectories as 0.0375 E.

**Cause.** Columns were unpacked, and kept their `scale_factor`.

**Fix.** A real column loses every attribute that describes stored numbers.

**Test.** `test_tracks_of_saved_catalogs.py::test_packed_columns_are_unpacked_once`
