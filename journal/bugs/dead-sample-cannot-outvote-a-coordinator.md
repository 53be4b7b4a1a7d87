# Once all of the sample had died, nobody could outvote a coordinator that was cut off

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of c3405da, by reading.

**How it showed.** In the simulator, 16 of 20 machines died one by one, and the coordinator was then cut off. The other three never took over.

**Cause.** Only a fixed sample of 16 members could vote, and it includes the dead.

**Fix.** Any other member may add itself to the record as an [outsider](unreachable-first-machine-keeps-all-others-out.md).

**Test.** `Progress.TheMachinesThatAreLeftOutvoteACoordinatorThoughAllOfTheSampleHaveDied`

**Cost.** A large job's partition may bring up to 16 more writes of the ledger in an epoch.
