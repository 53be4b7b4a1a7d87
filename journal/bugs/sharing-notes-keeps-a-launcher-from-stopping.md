# A resumed launcher heeded no signal while it read back the notes of all earlier commits

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that shares notes after each commit](a-finished-job-forgets-a-dead-machines-files-and-anothers-variables.md), which brought it.

**How it showed.** A Python job on two machines read a new file in each round, and was stopped after about 210 commits. It was resumed on a ledger in a bucket with 0.8 s of latency. It ended 72 s after SIGTERM, and not within 20 s (promise 60).

**Cause.** To find the end of its chain of registers, the launcher tried each in turn. It did so in the loop that also shows progress, and asks the node to save after a signal.

**Fix.** It looks for the end in growing steps, and makes no further call of these registers after a signal. The same job now ends in 10 s. A call that is under way at the signal is still waited for.

**Test.** `test_a_resume_does_not_read_back_all_the_notes_left_at_earlier_commits` (deleted with the watchers, which it tested). The signal was tried by hand.

**Review.** A reviewer resumed two nodes on chains padded to eight lengths from 1 to 64 parts. New notes went to the first free place, SIGTERM stopped both, and the next resume gave the right answer. A slow ledger was not tried again.

**Cost.** One more read each time that notes are shared.
