# A probe that is collected as garbage makes a sound disk look failed

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A million new seeds of the simulator, in seeds 30380755 and 30425011 (promise 32).

**How it showed.** A disk lost a piece of output, and then worked. In the first seed, a job on two machines ended with one copy of its result. In the second, a job on one slow disk
stayed paused for room that it had, until the checker's limit. Nothing was lost, and no answer was wrong.

**Cause.** After a lost piece, `DiskHealth::on_read_failed` writes a probe, and asks to read it only once the write is answered. The loss also begins a generation, whose collection of garbage
can come between the two and delete the probe. The disk then counts as unwritable until the next probe, 2 s later, which is just as long as the last try for a second holder of the result.

**Fix.** The write and the read are asked for together, as in `DiskHealth::probe`. The store does its work in order, so no collection comes between them.

**Test.** `Story.ACollectionOfGarbageDoesNotFailTheProbeOfADisk`, and `Story.ADiskThatHasLostAPieceStillTakesTheResult` with both seeds.

**Cost.** None.

**Review.** By reading, the real store keeps that order too: a read closes the batch of writes before it. See also [the runs with wiped stores](a-second-holder-asks-only-the-maker-for-a-lost-piece.md).
