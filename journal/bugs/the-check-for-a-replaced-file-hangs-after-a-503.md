# The check for a replaced remote file hung for ever after a 503

Group: input. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer of [the same hang in a read](a-repeated-opening-by-h5netcdf-hangs.md).

**How it showed.** h5netcdf had opened a file through fsspec, on a server that gave it no ETag and answered some requests with 503. `Job.like` was still blocked after six times the timeout for input.

**Cause.** The check compares some rows, and repeats that in a loop of its own. A failed attempt left objects of h5py as garbage. fsspec's thread collected them, and waited for h5py's lock, which the next attempt held while it waited for that thread.

**Fix.** Both loops pause by one function, which then collects the garbage in their own thread.

**Test.** `test_web_input.py::test_what_a_failed_attempt_has_left_is_collected_before_the_next`

**Review.** A reviewer read the code and ran its tests, and tried no other trigger.

**Cost.** One collection for each failed attempt.
