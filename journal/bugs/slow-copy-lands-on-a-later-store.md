# A copy that a server finishes two jobs late changes a store in a bucket

Group: output. Kind: wrong answer. Rank: 3. State: open.

**Found by.** A tester of the fixes of output, with a proxy that plays such a server. No real server was seen to do it.

**How it showed.** The proxy read the source of a copy, answered with a timeout, and stored the bytes after two more jobs had published. One chunk then had the first job's cells.

**Cause.** Fencing removes a copy's source, which is too late once the server has read it. Every second store has the same keys.

**Attempts.** None was built. Zarr's readers know too few encodings to give each store keys of its own. A condition on the copy's target is left to try, for servers that honour it.

**To avoid it.** Give each run a key of its own. The next job refuses such a store, since its seal is broken.

**Test.** `test_publishing.py::test_a_copy_that_the_server_has_begun_does_not_land_on_a_later_store`

**Cost.** None.
