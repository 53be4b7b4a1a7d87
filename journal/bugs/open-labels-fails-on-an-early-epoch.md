# `open_labels` fails on modern dates that count from an early epoch

Group: library. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of outputs. It broke promise 227.

**How it showed.** With times in "days since 1-1-1", as GrADS writes them, it raised xarray's ValueError.

**Cause.** It forbade xarray to decode by way of cftime, which such an epoch needs.

**Fix.** It leaves that choice to xarray.

**Test.** `test_appended_times.py::test_labels_line_up_with_dates_from_an_early_epoch`.

**Cost.** None.
