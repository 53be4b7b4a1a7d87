# A resume vouched for a store with a damaged chunk

Group: output. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A chunk was emptied or overwritten in place, and the resume ended with status 0.

**Cause.** Only the times of the store's folders were compared.

**Fix.** The stamp covers every file, and the seal their contents. The resume refuses until the store is removed.

**Test.** `test_replacing.py::test_a_resume_does_not_vouch_for_a_store_with_a_damaged_chunk`

**Cost.** A look at each file. A resume no longer writes again a store that has lost a chunk, until the rest is removed.
