# A commit that was set aside is taken up again from a copy that was never synced

Group: commits. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** The simulator's seed 46728580708 at 8a484968.

**How it showed.** Both holders lost a shard, and the job went back to its input. It computed the same shard again, and its holder died before it had synced that. When the holder returned, the job left its newer lineage's commit for the old one, whose only copy of that shard was the unsynced one.

**Cause.** The product. `SetAsideReplicas` calls a part whole once it can be read, and does not sync it. The bytes were right, and this run lost nothing. But a loss of power before the next sync would cost both commits, and the job would compute them again. Only a job with re-readable input sets a commit aside.

**Fix.** A part is whole only once every blob has been verified and the store has then been synced. After any failed sync, or a blob that is found missing, it is checked again.

**Test.** `SetAside.OnlyASyncedCopyBringsACommitBack`, a scripted story, which failed with the same message as the seed.

**Cost.** One sync for each part that is set aside.
