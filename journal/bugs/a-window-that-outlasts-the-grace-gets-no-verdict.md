# If all machines get notice and a window outlasts the grace, none is told that it may stop

Group: progress. Kind: failed check. Rank: 3. State: open.

**Found by.** The simulator's seed 49000111546 at bad99fff.

**How it showed.** All machines got notice early in the job's only window. Its last callback was still running 18 s later, so the first machine went with no commit, and without a verdict in the ledger.
The checker of notices requires that each machine is let go within its grace.

**Cause.** The coordinator waits for a last commit for as long as one may still come. That keeps promise 60, which offers a commit only if the round ends within 18 s; the launcher then stops by itself, and says what is lost.
The checker excuses long callbacks only in jobs that were drawn to linger, but the ordinary callbacks of a job that slides can add up to as much.
We first blamed the rule that a job's last window is never committed. But the job ends at that point, as the control shows.

**Attempts.** None was built. A verdict just before the deadline would change nothing for a user, except to give up a commit that might still have come.
The better fix is probably in the checker, which could excuse exactly those windows that began before the notice and are still running. We have left it as strict as it was.

**To avoid it.** Choose a `--grace` that is longer than a window.

**Test.** `Sliding.MachinesAreLetGoThoughTheirWindowsOutlastTheGrace`, which is expected to fail. `Sliding.AJobEndsInSpiteOfNoticesToAllIfItsLastWindowsEndWithinTheGrace` is its control.
