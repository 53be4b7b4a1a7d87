# A second append of times with a time zone fails

Group: library. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** [An independent check of the calls on xarray](../reviews/calls-on-xarray.md).

**How it showed.** The first `compute(append_dim=)` worked. The second raised a `ValueError`, since `datetime64[ns, UTC]` is no type of NumPy's. The record stayed as it was.

**Cause.** Dates with a zone were joined with the record's, which have none.

**Fix.** Their stored numbers are joined, and the result gets the zone again. See [the design](../encoding-outputs.md).

**Test.** `test_encodings.py::test_times_with_a_zone_are_appended`
