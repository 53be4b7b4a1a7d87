# Some written numbers are still hidden or rounded by readers

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** About 80 cases that the property test of encodings does not draw.

**How it showed.** In a table, netCDF4 masked 65535 in a column of uint16 and any number outside a column's valid range, and only xarray knew NaT. `write_field` passed integers outside a range of reals, and zeros beside a `missing_value` of 1e20, which Blockwork reads as missing. A mask of undecoded dates was read back as dates. An `encoding` with a `_FillValue` made xarray round integers beyond 2^53.

**Cause.** Tables did not go through the checks of fields, and those checks lacked these cases.

**Fix.** Tables and `write_field` share one check. A table's dates have a `_FillValue`. A mask, and any result of `map_overlap`, loses units that name an epoch. Those large integers are refused.

**Test.** The four tests from `test_a_mask_of_undecoded_dates_is_not_read_as_dates` on, in `test_encodings.py`.

**Cost.** One comparison for each integer of a table in NetCDF.
