# `bw.tracks` fails on times that xarray cannot decode

Group: library. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of tracks. It broke promise 229.

**How it showed.** With a catalog that counts "months since", or has one of ROMS's names for a calendar, the call wrote its file and then raised xarray's ValueError. That advised an argument which `bw.tracks` does not take.

**Cause.** It opened its output with the times decoded.

**Fix.** Such times stay numbers, with their units.

**Test.** `test_tracks.py::test_times_that_xarray_cannot_decode_stay_numbers`.

**Cost.** None.
