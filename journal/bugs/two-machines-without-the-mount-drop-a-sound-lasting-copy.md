# Two machines without the mount made a fleet drop a sound lasting copy

Group: commits. Kind: lost data. Rank: 3. State: fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** Four of six new machines could read the copy. The job paused, went back to its input, returned to the copy twice, and then deleted it.

**Cause.** Once two machines had failed to retrieve a shard, only those two tried again.

**Fix.** The job still pauses then, but the machines that have failed at nothing try in turn. Only members are asked, so one that first comes during the pause is not.

**Test.** `LastingSources.OthersTryAShardThatTwoMachinesCannotRead`.

**Cost.** In an outage of the place, more machines come to ask it for a shard.
