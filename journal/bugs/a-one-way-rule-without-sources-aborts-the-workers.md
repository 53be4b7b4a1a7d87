# A one-way `Links::by_rule` without `sources_of` aborts the workers

Group: library. Kind: crash. Rank: 3. State: fixed.

**Found by.** An independent check of the recorded requests against the promises.

**How it showed.** Workers died with an internal error, or the callbacks were called not deterministic.

**Cause.** Such a rule promises that its links are mutual. That was asserted for two blocks of one worker, and not checked for any others.

**Fix.** Each worker checks all links of its blocks. The job fails with status 2, and names two blocks and `sources_of`.

**Test.** `LinkRule.OneThatLacksItsSourcesFailsTheJobAndSaysSo`.

**Cost.** A worker also works out the links of its blocks' neighbors, once.
