# A job that reads the labels of a census of a Dataset in memory cannot be resumed

Group: identity. Kind: broken promise. Rank: 2. State: open.

**Found by.** The developer of the fingerprint's fixes, by resuming every example.

**How it showed.** The resume of `examples/eddy_composites.py` ran the census again and replaced `labels.zarr`. The script's second job, which reads that, was then refused with status 2.

**Cause.** A Dataset that is not just as it was opened is copied to a temporary folder for the census. The copy is new in each run, so the census counts as another job, and is done again.

**Attempts.** None yet. The copy could be kept in the job's directory under a hash of its contents, and used again. That would leave a copy of the input behind every such call.

**To avoid it.** Write the Dataset to a file once, and give the census its path.

**Test.** `test_examples.py::test_an_unchanged_example_is_the_same_job_in_another_process[eddy_composites.py]`
