# `--commit auto` made no commit in a loop whose blocks do not wait for each other

Group: commits. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of promise 33, with no fault.

**How it showed.** Six blocks on three workers ran a long loop of `each`. After 80 s status showed round 0 and no commit, though three blocks were thousands of rounds on. A loss of power would have lost it all.

**Cause.** A worker serves loaded blocks before it loads others, so one that never waits kept the others from being loaded. The coordinator asks for no checkpoint until the slowest block has advanced.

**Fix.** Once a block is 16 rounds ahead of its worker's slowest, the worker loads the rest. That was already the limit among loaded blocks.

**Test.** `Story.ABlockThatNeverWaitsDoesNotKeepTheOthersFromBeingLoaded` in `tests/simulation/stories/worker_test.cpp`

**Review.** A reviewer ran such a loop with more state than memory. The first fix made it [spill in every round](a-loop-without-messages-spills-in-every-round.md), which is fixed. The case that first showed the bug still passes.

**Cost.** If the states of such a loop do not fit in memory, they now go through the disk once in 16 rounds, and not just once.
