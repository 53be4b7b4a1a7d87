# A job replaced an input that was opened with `storage_options`

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The job ended well, and its input in the bucket was gone.

**Cause.** URLs were compared as text, although such an input has an alias for its bucket, or no URL at all.

**Fix.** Real buckets and keys are compared, and every remote array gives its place.

**Test.** `test_outputs_in_buckets.py::test_an_input_is_known_whatever_its_storage_options`

**Cost.** The same bucket and key on another server is taken for the input too, and refused.
