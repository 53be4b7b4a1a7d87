# A job that had lost both replicas of its output hung instead of pausing

Group: commits. Kind: hang. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Both holders died, the second while a third machine was fetching from it. The job stayed "recovering", named no blocks, and refused
`blockwork restart`.

**Cause.** The third machine said that it was still checking its disk until it had asked for a committed blob. It never did, since pieces from the
dead machine filled its window. The simulator's windows never filled.

**Fix.** The commit's log has a window of its own, and a machine is checking only while it waits for its own store. A fifth of the simulator's seeds
now have tiny windows.

**Test.** `HeldLog.ThatIsLostIsNotSaidToBeBeingCheckedForEver`

**Cost.** Up to twice as much may be in flight to a new replica.
