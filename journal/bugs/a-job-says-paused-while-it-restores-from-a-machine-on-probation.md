# A job still says "paused" while it restores blocks from a machine on probation

Group: progress. Kind: lesser fault. Rank: 4. State: open.

**Found by.** Reading the code, and then a unit test.

**How it showed.** The only holder of a shard returns, but is not yet a member. The restore goes on from it, and status names the blocks as missing until that has ended, against promise 192.

**Cause.** The coordinator cannot tell such a holder from one that is out of reach and is heard only briefly after each restart. For that one, the pause used to end and begin again without end.

**Attempts.** None was built. Heartbeats would have to say that a restore is getting its bytes.

**To avoid it.** Nothing is needed. The job gives nothing up meanwhile.

**Test.** `KnownIssue.APauseEndsWhileBlocksAreRestoredFromAMachineOnProbation`, which is expected to fail.
