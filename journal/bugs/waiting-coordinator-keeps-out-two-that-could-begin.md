# A coordinator that waited for a second store kept out two machines that could have begun

Group: commits. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of [the wait for a second store](job-that-starts-alone-does-not-save-its-input.md), which brought it.

**How it showed.** A job of `--machines 2` had input that is not re-readable. Its first machine was cut off from the second, and from a third that was added. Those two reached each other and the ledger,
but all three said "there are not two machines with working stores" for as long as the cut lasted. With `--machines 3` the two took over.

**Cause.** Machines that are no members find each other through the record. They wrote themselves there only if blocks were missing, or if the coordinator heard less than half of `--machines`.

**Fix.** They also do so while the coordinator waits for a second store. The larger side then takes the role, as in any partition.

**Test.** `test_partitions.py::test_a_coordinator_that_waits_for_a_second_store_gives_way_to_two_that_cannot_reach_it`

**Review.** A reviewer struck 216 simulated jobs of two to four machines, some with spares, with a partition of five kinds or a full disk as they began. None waited while two machines could have begun. Without the fix, some do. That is now `Joining.AJobWaitsForASecondStoreOnlyIfNoTwoMachinesCouldBegin`.

**Cost.** One write to the ledger for each such machine.
