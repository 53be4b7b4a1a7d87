# A new epoch made a coordinator look as if it had stopped

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the trace of the simulator's seed 50261493 (promise 39). It has not been tried on real nodes.

**How it showed.** In a partition, a node of the smaller side twice took the role from a working coordinator of the larger, because "it has stopped writing its status". Each time the job lost 10 s.

**Cause.** A status of an older epoch than the record's does not count, and a coordinator writes the new epoch's status only after the record. A node that read the ledger between the two saw no sign of life since its last read.
Far down the line, two reads are further apart than the time for which a status may stand still.

**Fix.** A record with a new epoch counts as a sign of life, and the time starts again (`LedgerView::learn`).

**Test.** `Progress.ACoordinatorIsNotReplacedForBeginningAnEpoch`.

**Cost.** None.

**Review.** On 40 separate machines, a coordinator that was killed or paused was evicted in 1.6 to 3.9 s, and in 2.2 to 2.6 s before the fix, in four tries each on a busy host. The bug itself did not show on real nodes.
