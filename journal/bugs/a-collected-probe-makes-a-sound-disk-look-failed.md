# A probe that is collected as garbage makes a sound disk look failed

Group: progress. Kind: broken promise. Rank: 3. State: open.

**Found by.** A million new seeds of the simulator, in seeds 30380755 and 30425011 (promise 32).

**How it showed.** A disk lost a piece of output, and then worked. In the first seed, a job on two machines ended with one copy of its result. In the second, a job on one slow disk
stayed paused for room that it had, until the checker's limit. Nothing was lost, and no answer was wrong.

**Cause.** After a lost piece, `DiskHealth::on_read_failed` writes a probe, and asks to read it only once the write is answered. The loss also begins a generation, whose collection of garbage
can come between the two and delete the probe. The disk then counts as unwritable until the next probe, 2 s later, which is just as long as the last try for a second holder of the result.

**Attempts.** Asking for the write and the read together, as `DiskHealth::probe` does, was built, and both seeds pass with it. [That patch](../last-patches.md) came after the last audit of the product's code, and is not in.

**To avoid it.** Use three machines or more. A job that ends with one copy says so.

**Test.** `Story.ACollectionOfGarbageDoesNotFailTheProbeOfADisk`, and `Story.ADiskThatHasLostAPieceStillTakesTheResult` with both seeds. They are expected to fail.
