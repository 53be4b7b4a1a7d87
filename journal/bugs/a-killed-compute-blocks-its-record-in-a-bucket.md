# A killed `compute` blocks its record of Zarr in a bucket

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of clients. It breaks promise 223.

**How it showed.** `compute(append_dim=)` was killed while it switched the arrays' metadata. Running it again and resuming it both exited with 2, for a JSONDecodeError or a replaced array.

**Cause.** A writer replaces each array's `zarr.json` before the root. The script opened the record by the root's copy, but its workers opened each array by its own.

**Fix.** The store through which an output in a bucket is read back serves an array's metadata from the root's copy.

**Cost.** Opening an array there fetches the root, which is larger than the array's own metadata.

**Test.** `test_disturbed_appends.py::test_compute_goes_on_after_a_death_between_an_arrays_metadata_and_the_root`.
