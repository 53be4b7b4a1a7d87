# A job alternates between a machine that hangs and one that is full

Group: progress. Kind: failed check. Rank: 3. State: fixed.

**Found by.** The simulator's seed 93791080177 at 8a484968.

**How it showed.** The job was not closed, and its one sound machine had restarted and only held replicas. Of the other two, one hung in callbacks, and one had a full disk. The blocks went back and forth every 30 s. When the checker gave up, the job was paused and named the full disk.

**Cause.** The simulator's operator. No machine that might work could finish, so the job needed a person. But `find_stand_in` takes a machine with a full disk for a sound one, and no pause had lasted long enough for a repair.

**Fix.** The simulator's operator no longer counts on a machine whose disk is full, and so gives its word to the sound one. No checker and no part of the product has changed.

**Test.** `Pause.AJobWithAHangingMachineAndAFullOneGetsHelp`. Before the fix, its blocks went back and forth four times, and help came after 153 s only by chance.

**Cost.** None.
