# A returned map of dates was a second early, and had the epoch for NaT

Group: library. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** An independent check of the census and its outputs.

**How it showed.** For a map in float64 days since 0001, `compute` returned 00:59:59 for 01:00:00, and 0001-01-01 on land.

**Cause.** xarray decodes such an epoch through cftime. [The earlier fix](an-append-returns-dates-a-second-early.md) mended only what an append decodes in memory.

**Fix.** One decoder, `_date_coder.py`, serves all Gregorian dates of NumPy that are stored as reals. It replaces `Encoding.rounded`. A check of it found a map in hours still 8 µs off; a map of seconds now comes back in seconds.

**Cost.** Such dates are counted in Python's integers as they are read, as they already were when written. xarray alone still cannot read a NaT with that epoch, even in its own files.

**Test.** `test_encodings.py::test_nor_does_a_map_of_them_which_also_keeps_its_gaps`
