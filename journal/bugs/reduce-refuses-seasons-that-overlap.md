# `reduce` refused seasons that share a month

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of the calls on xarray and Dask, at 66255f74.

**How it showed.** `SeasonGrouper(["DJFM", "MAMJ", "JJAS", "SOND"])` was refused with a message about `__season_dim__`.

**Cause.** xarray gives such groups one more dimension, along which a cell has each of its groups. We took that for a mismatch.

**Fix.** The field is broadcast along that dimension, as it is for weights, and the dimension is reduced.

**Test.** `test_reduce_by.py::test_seasons_may_share_a_month`
