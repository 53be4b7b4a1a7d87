# One death hung the job if a loop's condition, which read a clock, ended the loop sooner in the replay

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer of promises 7, 20 and 22.

**How it showed.** The root had decided to go on, and had sent its envelopes of the next iteration, when its machine died. The replayed root decided to stop, and all blocks finished. The job stayed "recovering" for ever.

**Cause.** The survivor had the envelope but not the decision, so no value differed. It waited for that envelope to be sent again, but the round had become the job's last, which has none.

**Fix.** A block that reaches the end while its worker expects an envelope of that round, or a later one, declares the replay invalid. All blocks then roll back.

**Test.** `RootRunsAgain.AReplayThatEndsSoonerIsInvalid` in `tests/simulation/stories/worker_test.cpp`

**Review.** A reviewer ran the first case again, and then with a merge and with another exchange after the loop, so that the stale envelope met a round of another step. Each time all blocks rolled back, and the answer was that of one history.

**Cost.** None.
