# Late requests damaged a later job's store in a bucket

Group: output. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Deletes and copies of a stalled writer, or requests that a server carried out late, removed or replaced a later store's chunks.

**Cause.** Deletes had no condition, and chunks were copied from pieces, which no fence removes.

**Fix.** Every write is a copy out of the attempt, and only [tombstones](../seals.md#buckets) are deleted, by their ETags.

**Test.** `test_publishing.py::test_no_request_that_arrives_late_harms_a_later_store`, `test_publishing.py::test_a_server_that_ignores_conditions_is_sent_no_delete_of_a_chunk`. The reviewer's reproducer now stops the writer only after its switch. A copy that stops it at each of its six looks at its attempt passes too.

**Review.** A reviewer found the copy as strict as the reproducer, and ran it for the fourth and the fifth look: it passed.

**Cost.** A copy whose source the server has read before the fence, and which it stores only after a later job has published, is [still not stopped](slow-copy-lands-on-a-later-store.md). The server copies each new chunk twice, and each earlier one takes a request more. A CSV is joined only at the end.
