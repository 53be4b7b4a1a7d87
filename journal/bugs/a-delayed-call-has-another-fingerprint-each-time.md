# A job whose callback names a `dask.delayed` could not be resumed

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the fingerprint's fixes.

**How it showed.** The fingerprint was another in each process, so resumes and other machines were refused.

**Cause.** Dask gives each such call a random name. Only in the graph of an array did a name stand for what it computes.

**Fix.** The graph of a delayed call is hashed in the same way.

**Test.** `test_fingerprint.py::test_a_delayed_call_counts_by_what_it_computes`

**Review.** A reviewer tried eight kinds of delayed call, such as methods, items and chunks of arrays. Each had the same digest twice, and another for another value.

**Cost.** None.
