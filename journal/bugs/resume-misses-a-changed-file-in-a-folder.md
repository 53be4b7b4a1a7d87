# A resume mixed old and new files of a large folder

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Two of 365 daily files in a re-readable folder, or the last chunks of a Zarr store, were corrected. The resume gave a sum of old and new, with status 0.

**Cause.** Python listed only the first 256 entries of a folder, and C++ took only the folder's own size and time.

**Fix.** Both use the engine's stamp of a whole directory.

**Test.** `test_fingerprint.py::test_every_file_of_a_folder_counts`, `FingerprintTest.EveryFileOfAFolderCounts`

**Cost.** Each worker looks at every file of such a folder once it has loaded its blocks. Stores that the engine reads itself are not affected.
