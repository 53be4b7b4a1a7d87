# New machines never wrote an output that had once had no room

Group: progress. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of the promises on real processes.

**How it showed.** The holders failed to write to a full folder, and their machines were then given back. New ones exited with 1 at each try, although the lasting copy was whole.

**Cause.** A holder that fails leaves word in the ledger, so that the others do not compute the result again only to meet the same error. That word bound every later machine too.

**Fix.** Each such word has a new value, and a machine that did not see the job end overlooks the one that it finds when it comes.

**Test.** The story of a failed holder in `tests/simulation/stories/publisher_test.cpp`.

**Cost.** None.
