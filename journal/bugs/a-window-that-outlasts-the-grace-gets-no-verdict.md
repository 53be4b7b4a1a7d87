# If all machines get notice and a window outlasts the grace, none is told that it may stop

Group: progress. Kind: failed check. Rank: 3. State: fixed.

**Found by.** The simulator's seed 49000111546 at bad99fff.

**How it showed.** All machines got notice early in the job's only window. Its last callback was still running 18 s later, so the first machine went with no commit, and without a verdict in the ledger.
The checker of notices requires that each machine is let go within its grace.

**Cause.** The coordinator waits for a last commit for as long as one may still come. That keeps promise 60, which offers a commit only if the round ends within 18 s; the launcher then stops by itself, and says what is lost.
The checker excuses long callbacks only in jobs that were drawn to linger, but the ordinary callbacks of a job that slides can add up to as much.
We first blamed the rule that a job's last window is never committed. But the job ends at that point, as the control shows.

**Fix.** The checker was wrong, and the protocol is unchanged. A verdict before the deadline would give up a commit that promise 60 offers.
The checker now excuses what promise 244 does: a window in which the machine was working at its notice, and which outlasts three quarters of the grace.
That may cost a recovery. But if other machines stay, the machine must still be let go in time. The seeds 49007100345 and 49007105509 had the same cause.

**Test.** `Sliding.MachinesWaitForACommitThroughAWindowThatOutlastsTheGrace`. `Sliding.AJobEndsInSpiteOfNoticesToAllIfItsLastWindowsEndWithinTheGrace` is its control.

**Cost.** None. To save such a window, choose a `--grace` that is longer than it.
