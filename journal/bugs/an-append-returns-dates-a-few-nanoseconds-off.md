# An append returned dates a few hundred nanoseconds off

Group: library. Kind: lesser fault. Rank: 4. State: fixed.

**Found by.** An independent check of the census and its outputs.

**How it showed.** With dates every ten minutes, as float64 days since 1950, an append returned some up to 256 ns off. So `record - field` dropped 5 of 24 times.

**Cause.** About 300 nanoseconds share one such real, and xarray picks another than the whole second.

**Fix.** If the new part's dates are whole seconds, a date becomes the whole second that is stored as the same real, if there is one. Always rounding would move the dates of a part that xarray has itself decoded from such reals. xarray still reads the file with its own error, as it does any such file.

**Test.** `test_encodings.py::test_nor_do_they_come_back_some_nanoseconds_off`
