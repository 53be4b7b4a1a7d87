# A resume gave up a result because the ledger had been silent

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the resume after a lost result](a-lost-result-strands-a-whole-commit.md), which brought it.

**How it showed.** The only holder was writing the output, and the other machine had been resumed. Both were cut off from the ledger for 30 s, and the holder came back 6 s later than the other.
The result was declared void, and all work since the commit was done again. The answer was right. By promise 64 the job should only have waited.

**Cause.** Holders show that they are alive through the ledger, but time in which it did not answer counted as their silence.

**Fix.** A result is given up only after 20 s of silence in which the ledger has answered.

**Test.** `Publishing.AHolderIsNotGivenUpOnForTheSilenceOfTheLedger` in `tests/simulation/stories/publisher_test.cpp`. The case above was run again on separate machines, and the holder's result stood.

**Cost.** None.
