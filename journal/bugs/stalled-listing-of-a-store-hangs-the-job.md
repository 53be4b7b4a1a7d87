# A file server that stopped during a listing held the job for ever

Group: input. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The census waited without a word, whatever `BLOCKWORK_INPUT_TIMEOUT` said.

**Cause.** Directories were read without a deadline. So were the pages of a mapped file.

**Fix.** Listings have the input's deadline, and a file on a shared file system is no longer mapped.

**Test.** `test_missing_input.py::test_a_listing_that_never_returns_names_its_folder`

**Cost.** Uncompressed cells that a client of a shared file system has cached are copied once.
