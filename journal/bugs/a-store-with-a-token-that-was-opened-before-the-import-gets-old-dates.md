# A store that only Zarr reads got its old dates if it was opened before the import

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for input.

**How it showed.** A script opened a store on a web server with a token, and then imported Blockwork. The store was replaced by the next day's. `reduce` and the census gave the new cells under the old dates, with status 0. Without the token they were refused.

**Cause.** Where the opening was not noted, coordinates were compared by value only in stores that the engine reads.

**Fix.** Zarr reads those of the other stores, and they are judged by the same rule, with [its limits](a-store-opened-before-the-import-is-judged-by-its-dates.md).
A store that only loses chunks before the job lists it is a valid sparse one, whatever the order of the imports.

**Test.** `test_moved_coordinates.py::test_so_are_they_if_such_a_store_was_opened_before_the_import`

**Review.** A reviewer read the change and ran its tests, but tried no other trigger.

**Cost.** The coordinates of such a store are read again before each job. Those that the script took from another store need `.drop_encoding()`, as the message says.
