# If only the plan state is lost, the status names the wrong holders

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The simulator's seeds 13541080283, 43728580411, 46353580359, 46416080580 at 8a484968.

**How it showed.** In jobs of 26 to 35 machines the plan state had a shard of its own, and both of its holders were lost. The job rightly went back, but the checker said that a live machine held what it lacked.

**Cause.** The product's status, which misleads the checker. `find_missing` reports a missing plan state as all blocks, so `missing_parts` gives every shard but the missing one. These runs came to no harm. But `HolderSign` uses that function too. So by the code, a cut-off holder of only the plan state does not delay a redo, and a cut-off holder of another shard does.

**Fix.** The status lists the missing shards and logs by their manifests, from the same decision that pauses the job. That replaces its list of missing logs, and the guess from blocks.

**Test.** `Pause.TheStatusNamesALostPlanStateAndItsHoldersAreAwaited` and `Pause.TheStatusNamesALostStripe`

**Cost.** None.
