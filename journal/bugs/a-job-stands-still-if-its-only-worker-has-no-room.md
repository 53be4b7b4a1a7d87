# A job stood still, and said "running", if the only machine that may work had a full disk

Group: progress. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** The simulator's seed 90015900884.

**How it showed.** Two of three machines of a job that is not closed had been started again, and so only held replicas. The disk of the third was full. The job began the same checkpoint every 2 s, and never got past it.

**Cause.** The coordinator took two working stores to mean that it could save. But a shard is first written on the machine that has its blocks.

**Fix.** It opens a checkpoint only if some machine that may work has a working disk. Otherwise the job says that nothing is being saved, goes on, and pauses at its end until there is room, as it does if all disks are full.

**Test.** `DiskTrouble.AJobGoesOnIfTheOnlyMachineThatMayWorkHasNoRoom`.

**Cost.** None is known.
