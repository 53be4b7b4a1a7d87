# A lost replica is not made again for over a minute after two disk faults

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The simulator, with seed 70777941, one of a million. It has not been tried on real nodes.

**How it showed.** Of three machines, one's disk could not be read for a while, and another was lost with its disk. 68 s later one shard still had only one live replica, and the checkpoint of round 9 had not been committed. That breaks promise 28. No checker of the answer had failed.

**Cause.** The job was paused for 50 s, so the coordinator's wish to evict the machine with the unreadable disk never became an epoch. Each time that its quarantine ran out, the same outage
was counted again. After the third count the machine was barred from replicas for its whole quarantine (`standing.cpp`), although its disk worked again and was the only other one.

**Fix.** A disk's past failures only make it the last choice for replicas. Its heartbeat already says whether it takes any at present. Only a machine whose links keep breaking is still barred.
The bar was also meant for a nearly full disk, which passes each probe and then refuses the replica. A new story shows that such a disk does not hold up a job of two machines.

**Test.** `Story.AReplicaIsMadeAgainAfterTwoDiskFaults`, which catches the planted bug `bar-a-disk-that-works-again`, and `Progress.ANearlyFullDiskDoesNotHoldUpTheOnlyOtherMachine`.
