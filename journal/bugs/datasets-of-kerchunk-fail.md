# A Dataset that was opened from kerchunk's references failed

Group: input. Kind: broken promise. Rank: 5. State: fixed.

**Found by.** An independent check that opened data as it is published.

**How it showed.** `bw.reduce` and `bw.census` ended with "FileNotFoundError: /u/.zarray", although xarray read the Dataset.

**Cause.** We asked fsspec for the version of `/u/.zarray`, and its references have no leading slash. Behind that lay a second fault: kerchunk's backend gives xarray an array of Dask, which xarray wraps once more, and our search for the files beneath an array stopped at it.

**Fix.** [The engine reads the references](../references.md), and the search goes on through such an array.

**Test.** `test_references.py::test_a_dataset_of_references_is_read_by_the_engine`.
