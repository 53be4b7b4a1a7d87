# A second append of times with a time zone fails

Group: library. Kind: lesser fault. Rank: 3. State: open.

**Found by.** [An independent check of the calls on xarray](../reviews/calls-on-xarray.md).

**How it showed.** The first `compute(append_dim=)` worked. The second raised a `ValueError`, since `datetime64[ns, UTC]` is no type of NumPy's. The record stays as it was.

**Cause.** It has not been traced further.

**To avoid it.** Drop the zone first.

**Test.** `test_known_issues_in_python.py::test_times_with_a_zone_are_appended`, which is expected to fail.
