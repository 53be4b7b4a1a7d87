# An append extends the labels of another Dataset's census

Group: output. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of the faults that the documents admitted.

**How it showed.** Two censuses of computed Datasets wrote one catalog, and each its own labels. An append took the earlier labels, and left 24 that the catalog lacked.

**Cause.** The note's `origin` was a digest of files, and such a Dataset has none.

**Fix.** The digest also covers what identifies the Dataset's cells in a job's fingerprint.

**Test.** `test_appended_dates.py::test_the_labels_of_another_dataset_are_not_extended`

**Cost.** Cells in memory are hashed a second time, if there are labels or links, or the census appends.
