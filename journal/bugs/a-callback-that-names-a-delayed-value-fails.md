# A callback that names a delayed value of Dask fails its job

Group: identity. Kind: crash. Rank: 4. State: fixed.

**Found by.** Reproducing [a set behind `dask.delayed`](a-set-in-attributes-or-in-a-graph-has-another-order.md).

**How it showed.** `job.run` raised a TypeError of Dask, on any host.

**Cause.** A delayed value seems to have every attribute, so the list of inputs for the provenance took it for a Dataset.

**Fix.** It is not taken for an array.

**Test.** `test_one_answer.py`, the row "a set that Dask passes by position".

**Cost.** None.
