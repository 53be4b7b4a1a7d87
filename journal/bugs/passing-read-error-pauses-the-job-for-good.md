# A passing read error paused the job for good

Group: commits. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Reads of the stores failed for one second during a recovery. The job stayed paused over replicas that were intact.

**Cause.** A store forgot a blob that it had once failed to read, and a node never looked at a dropped replica again.

**Fix.** A store forgets a blob only for a wrong hash, and scans a pack again if it could not read all of it. Every 2 s a node asks its store again
for the committed blobs that it lacked.

**Test.** `FailedSync.AFailedReadLosesNothing`, and `IsHeldAgainOnceItsDiskCanBeRead` of `DamagedReplica` and `HeldLog`

**Cost.** A pack with a sector that is bad for good is not compacted.
