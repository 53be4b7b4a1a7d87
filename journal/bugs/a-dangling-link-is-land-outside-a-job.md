# A chunk that was a link to nowhere was land outside a job

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for input, by reading.

**How it showed.** `bw.open(store, name).values` gave NaN for a chunk, or a folder of chunks, that was a dangling link. A job refused the same store.

**Cause.** Without a listing, any chunk that could not be found was unwritten.

**Fix.** The nearest part of its path that exists must not be a link that leads nowhere.

**Test.** `test_unknown_stores.py::test_a_link_that_leads_nowhere_is_not_the_fill_value_outside_a_job`

**Review.** A reviewer read a sparse array whose folder of chunks was a sound link. The values were right.

**Cost.** A few calls of `lstat` for each unwritten chunk that is read outside a job.
