# A call on the lazy result of one whose output is Zarr in a bucket is not closed

Group: identity. Kind: broken promise. Rank: 4. State: open.

**Found by.** An independent check of Python's calls. It breaks promise 180.

**How it showed.** A script wrote a mean to `s3://bucket/normal.zarr`, and computed an anomaly from the array that this call returned. Its resume was refused as running code of the analyst's. The saved work is kept. A pool refuses that call too.

**Cause.** From the code: Zarr reads such a result through `BucketStore`, and a call is closed only if the engine reads its input.

**Why it is not fixed.** That store looks after each chunk whether the output has been replaced, and takes an array's metadata from the root. The engine's reader would have to be shown to do the same, or a refusal would become a wrong answer. That has not been tried.

**To avoid it.** Give the second call `self_contained=True`, or resume with `--unchanged`.

**Test.** `test_closed_calls.py::test_a_call_on_a_result_in_a_bucket_is_closed`, which is expected to fail.
