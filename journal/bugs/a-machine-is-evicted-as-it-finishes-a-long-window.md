# A machine was evicted for hanging in a window that it had just finished

Group: progress. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** The simulator's seeds 75007100481 and 85007100481 at eb6553ec, which have no fault.

**How it showed.** One window of a sliding job took 25 s, and a commit of the window before it waited for the same machine. At the moment when the long window ended, that machine was evicted, and the window was computed again.

**Cause.** A machine that is in a long callback of a window which is already finished is taken to hang. But a node looked at its workers only once a tick. So one heartbeat could say both that the window was finished and that its callback was still running.

**Fix.** A node also looks at a worker when that finishes a task, before it sends the news.

**Test.** `Needless.AMachineIsNotTakenToHangInAWindowThatItHasJustFinished`

**Cost.** One more read of shared memory for each task.
