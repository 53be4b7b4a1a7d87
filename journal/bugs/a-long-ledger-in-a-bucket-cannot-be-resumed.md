# A job with very many records in a bucket could not be resumed on local machines

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of promises 61 and 69.

**How it showed.** After 25,000 commits, and with 0.7 s for each request, every resume ended with "the ledger does not answer".

**Cause.** Records are never removed, and a new client listed them all, 1,000 to a request. The launcher gave up on that read after 15 s.

**Fix.** If the first page of the listing is not the last, an exponential search finds a record within a page of the newest, and the listing goes on from there. The requests grow with the logarithm of the number of records.

**Test.** `ObjectLedger.TheNewestOfManyRecordsIsFoundWithoutListingThemAll`. The reviewer's case went on after 39 s.

**Review.** A reviewer read the search, and saw the test fail without it.

**Cost.** Up to three more requests for a ledger of a few thousand records.
