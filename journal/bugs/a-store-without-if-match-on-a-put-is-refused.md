# Zarr could not be written to a store that refuses If-Match on a PUT

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check, with a mock. No real store was tried.

**How it showed.** The job failed after all of its work, as it renewed the store's claim.

**Cause.** The claim was replaced only by a conditional PUT. A conditional DELETE that got status 400 was an error too.

**Fix.** If the server refuses a condition that holds, writers [exclude each other by intents](../stores-as-they-are.md#a-claim-without-conditions), and copy the claim out of their attempts.

**Test.** `test_other_stores.py::test_a_store_is_published_without_conditions_on_a_put`, `test_other_stores.py::test_two_writers_do_not_both_get_the_claim`

**Cost.** One more listing for each store that is published.
