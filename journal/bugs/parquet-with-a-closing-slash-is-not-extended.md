# Parquet in a bucket cannot be extended if its name ends in a slash

Group: output. Kind: broken promise. Rank: 5. State: fixed.

**Found by.** An independent check of outputs. It broke promise 233.

**How it showed.** `-o s3://bucket/e.parquet/` was written, but the next append found "No such file".

**Cause.** The writer left the slash out, and the reader did not.

**Fix.** The reader does too.

**Test.** `test_loops_of_appends.py::test_parquet_in_a_bucket_may_be_named_with_a_closing_slash`.

**Cost.** None.
