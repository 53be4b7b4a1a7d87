# A lazy field from `apply_ufunc` is loaded whole into the script

Group: library. Kind: crash. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** With a core dimension, a field of 1 GB was computed before the job.

**Cause.** Dask leaves the core dimensions out of that layer's shape, so it looked like a small result.

**Fix.** Such a layer is never computed by itself.

**Test.** `test_fields.py::test_a_field_from_apply_ufunc_is_not_computed_in_the_script`

**Cost.** None.
