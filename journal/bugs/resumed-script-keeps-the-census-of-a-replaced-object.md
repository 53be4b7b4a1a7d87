# A resumed script got the census of an object that had been replaced

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** On separate machines, the script was given the saved catalog of the old object, and went on with the new one.

**Cause.** The saved result was identified by local files alone.

**Fix.** The sizes and ETags of objects count too, and all the files of a local store.

**Test.** `test_resuming.py::test_a_census_of_an_object_that_was_replaced_is_another_job`

**Cost.** Each remote file's header is read once more.
