# A store in a bucket lacked chunks after status 0

Group: output. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The user removed the store while it was being copied, and half of its cells read as NaN.

**Cause.** The writer never looked at its copies or its claim again.

**Fix.** It checks both against a listing, before and after the root is written.

**Test.** `test_publishing.py::test_a_store_that_is_removed_while_it_is_copied_fails_the_job`

**Review.** A reviewer killed two jobs in a row at one of their first eleven changes to a store, in ten trials, and deleted their staging areas. xarray read a whole store each time, and the next job replaced it. Its listings [cost the writer its role](listing-a-large-store-costs-the-writer-its-role.md) if they were long.

**Cost.** A few more listings.
