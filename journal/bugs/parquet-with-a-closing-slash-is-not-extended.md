# Parquet in a bucket cannot be extended if its name ends in a slash

Group: output. Kind: broken promise. Rank: 5. State: fixed.

**Found by.** An independent check of outputs. It broke promise 233.

**How it showed.** `-o s3://bucket/e.parquet/` was written, but the next append found "No such file". A Zarr store with brackets in its key was not found either.

**Cause.** The writer left the slash out, and the reader did not. The brackets were taken for a pattern.

**Fix.** The reader does too. A pattern that matches nothing may name a store, as it could an object.

**Test.** `test_loops_of_appends.py::test_a_record_in_a_bucket_is_found_under_the_name_that_it_was_given`.

**Cost.** None.
