# A coordinator that was heard, but heard nobody, kept the job paused

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** The developer of the fix for a coordinator that cannot be dialled, in the simulator.

**How it showed.** In the simulator, all packets to the coordinator were dropped, and its own got through. It paused the job, and nobody took over.

**Cause.** Its replies still came, so no node voted against it.

**Fix.** A reply says whether its receiver has timed out. Such a node counts as missing the coordinator.

**Test.** `Progress.ACoordinatorThatIsHeardButHearsNobodyDoesNotKeepTheJobPaused`

**Cost.** The reply has one more field.
