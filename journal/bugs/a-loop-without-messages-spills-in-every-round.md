# A loop without messages sent every state through the disk in each of its first 16 rounds

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the commits of such a loop](auto-never-commits-a-loop-without-messages.md), whose fix brought it.

**How it showed.** 64 states of 4 MB went through 20 iterations of `each`, with `--memory 200M`. The job took 8 s, where it had taken 2 to 3 s. Its answer was right.

**Cause.** Once one block was 16 rounds ahead, all others were kept in step until they had caught up. So the worker went through all of its blocks in each round.

**Fix.** The block that is far ahead is only set aside until the others are loaded. Each of those goes as far at one go.

**Test.** `Story.SuchBlocksStillRunManyRoundsAtATime` in `tests/simulation/stories/worker_test.cpp`

**Review.** A reviewer only read it, and found nothing.

**Cost.** States that do not fit still go through the disk once in 16 rounds. That job spills 287 MB, and 435 MB with 40 iterations. When it could not commit, it spilled about 155 MB.
