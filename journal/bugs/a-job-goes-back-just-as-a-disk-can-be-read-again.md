# A replica of the output that cannot be read holds up every repair

Group: progress. Kind: lost data. Rank: 3. State: fixed.

**Found by.** The simulator's seed 35945707864, also at eb6553ec.

**How it showed.** Fleets turned over, the lasting place failed now and then, and one disk could not be read for 47 s. The job paused, and went back to its input 21 ms after that disk had recovered. It set its commit aside.

**Cause.** We first took it for a stale status. But the store said that it had a segment of the log, which it could not read, so the node tried again without a rest, 364,000 times. It counted as checking its disk for all that time, and repairs wait for that. So a retrieval that had failed was never repeated, while the time until the redo ran out.

**Fix.** After a second failed read of one segment, the node rests for 2 s and probes its disk. It is then not checking, and a disk that fails the probe loses its roles.

**Test.** `DiskTrouble.ALogThatCannotBeReadHoldsUpNoOtherRepair`.

**Cost.** Such a replica is found up to 2 s after its disk has recovered.
