# Two bad machines failed a sound job

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A block went from one machine with a bad copy of its file to the other, beside four good ones.

**Cause.** Failing on two machines blamed the block.

**Fix.** It takes three, if there are so many; or eight failures on two, in case the block never gets to a third.

**Test.** `Quarantine.TheJobIsBlamedOnlyOnceAnotherMachineHasNotHelped`. This test was not run without the fix; the reviewer's reproducer fails without it, and passes with it.

**Cost.** A bug in one block is reported one recovery later.
