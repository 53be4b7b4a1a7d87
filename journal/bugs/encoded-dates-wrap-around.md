# Encoded dates wrap around

Group: output. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** In int32 seconds since 1950, 2018-01-20 was written as 1881-12-13.

**Cause.** Dates were left to xarray's encoder, which casts without a check.

**Fix.** Dates are counted exactly, and a count that its type cannot hold is refused. See [the design](../encoding-outputs.md).

**Test.** `test_encodings.py::test_dates_that_their_encoding_would_change_are_refused`
