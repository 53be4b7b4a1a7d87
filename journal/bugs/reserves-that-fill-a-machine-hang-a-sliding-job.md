# A sliding job hangs if a brief silence fills a machine with reserves

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** The simulator's seeds 75011503040 and 85011503040.

**How it showed.** One machine was cut off for 0.7 s, and was not evicted. The job then stood still for good.

**Cause.** Its accepted windows were dealt again as reserves, and those filled the memory that another machine has for waiting windows. That machine goes through its segments in order, and stopped at the first for which it had no room. The lowest segment that is not accepted needs no room, but it comes after the reserves. Only a commit frees those, and that needed this segment.

**Fix.** A machine without room passes over the others, and still begins that segment.

**Test.** `Sliding.ReservesThatFillAMachineDoNotKeepItFromTheLowestSegment`.

**Cost.** None is known.
