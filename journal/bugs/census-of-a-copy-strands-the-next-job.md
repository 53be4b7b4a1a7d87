# A job that reads the labels of a census of a Dataset in memory cannot be resumed

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** The developer of the fingerprint's fixes, by resuming every example.

**How it showed.** The resume of `examples/eddy_composites.py` ran the census again and replaced `labels.zarr`. The script's second job, which reads that, was then refused with status 2.

**Cause.** A Dataset that is not just as it was opened is copied to a temporary folder for the census. The copy is new in each run, so the census counts as another job, and is done again.

**Fix.** A finished census of a copy leaves a note in its directory: a hash of the copy's contents, its options, the code and its outputs' stamps, with its outcome. A resume that finds the same does not run it again.
One that was not finished, or whose outputs are in a bucket, is still run from the start.

**Test.** `test_examples.py::test_an_unchanged_example_is_the_same_job_in_another_process[eddy_composites.py]`, `test_resumed_input.py::test_a_census_of_a_dataset_in_memory_is_resumed_only_with_the_same_cells`

**Review.** A reviewer resumed a finished census of a copy. It kept its labels, made them again once they were removed, and refused to replace them once they were edited.

**Cost.** The copy is read once more, to hash it. The job's directory has a new file, `.blockwork-census.json`.
