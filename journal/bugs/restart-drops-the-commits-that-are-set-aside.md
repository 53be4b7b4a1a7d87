# `blockwork restart` drops commits that the job would have kept by itself

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** An independent check of the recorded requests against the promises (57 and 255).

**How it showed.** In a pause for round 8, `blockwork restart` also dropped the commit of round 1000 that was set aside. Its holders returned, and it was not taken up. Waiting for 20 s kept it.

**Cause.** A restart began its lineage in the way of `--from-start`.

**Fix.** In a job that may redo, a restart is now that redo, and sets aside the same commit and lasting copy. It still drops them under `--on-loss wait`, with input that is not re-readable, or if the work passes to another launch.

**Test.** `SetAside.ARestartKeepsWhatTheRedoWouldHaveKept`. The checkers of lineages and of lasting copies hold every such restart to it.

**Cost.** The old replicas take room until they are overtaken, as after any redo.
