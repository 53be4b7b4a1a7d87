# A copy that a server finishes two jobs late changes a store in a bucket

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes of output, with a proxy that plays such a server. No real server was seen to do it.

**How it showed.** The proxy read the source of a copy, answered with a timeout, and stored the bytes after two more jobs had published. One chunk then had the first job's cells.

**Cause.** Fencing removes a copy's source, which is too late once the server has read it. Every second store has the same keys.

**Attempts.** Each copy now has a condition on its target: the ETag that it is to replace, or that there is none. That ends the bug on a server which tests the condition as it stores the copy, as the proxy can; no such real server was tried.
The exception is a root or a tombstone whose target has come back to the very same bytes.

That did not help on a server that ignores or refuses the condition, as the tests' own does. There no client can tell a request that was dropped from one that is still to land, nor recall it, and Zarr's readers know only four encodings of keys, so the stores cannot each have their own.

**Fix.** A store is [settled](../seals.md#settled-stores) only if every copy to it had a definite answer. On such a server, a job refuses to write any other, as it starts, and says to choose another path.

**Test.** `test_publishing.py::test_a_copy_that_the_server_has_begun_does_not_land_on_a_later_store`, `test_a_copy_that_the_server_turns_away_leaves_the_store_settled`; `test_outputs_in_buckets.py::test_an_output_of_the_first_release_opens_and_counts_as_settled`

**Review.** Of the conditions: a reviewer had the proxy answer them with 304, 403, 404 and 405, and with 412 for `If-Match` alone. Three stores in a row were published each time.

**Cost.** Four requests for each store, and a listing by each machine. On such a server, a writer that dies or misses an answer leaves an empty object beside the store, and later jobs need another path.
