# A worker that spun outside any callback stalled the job for ever

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Status showed every machine alive, and nothing waiting.

**Cause.** Using the processor counted as progress.

**Fix.** One turn of a worker's loop may take 30 s of processor time outside callbacks, and twice as much after each such verdict.

**Test.** `WorkerWatch.GivesUpOnlyAWorkerThatIsStoppedOrBlockedForTheWholeTimeout`. This test was not run without the fix; the reviewer's reproducer fails without it, and passes with it.

**Cost.** A worker whose turn really takes so long is restarted once or twice.
