# A remote store that was packed anew was unpacked by its old scale

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A job gave 210 for 21, and `.values` 238 for 119.

**Cause.** No version of a remote store's metadata was kept.

**Fix.** `Storage::metadata` has the stamps of all documents and coordinate chunks that the inspection read. A job compares them with its listing or before its output, and a read outside a job asks again. [The work that was set aside](../not-in-the-product.md) had fixed this too, and its test is kept.

**Test.** `test_object_stores.py::test_a_store_that_was_packed_anew_is_not_unpacked_by_its_old_scale`

**Review.** A reviewer packed a store anew that only fsspec could read, before a census of it. [The copy had the old scale](census-copies-a-remote-store-that-is-gone-as-land.md).

**Cost.** A few requests for each job, and one or two for each read outside a job. A job on a consolidated remote store fails if the store gets another array meanwhile.
