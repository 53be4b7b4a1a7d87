# A review of the fixes for commits

At 9ffcd83b and later, by a reviewer who wrote none of them.

**Finds.** The reviewer found no new bug, and mended four that the reviewer of the core had found. Two lost data: [an undelivered result](../bugs/absent-ledger-deletes-an-undelivered-result.md) and
[a restored ledger](../bugs/old-ledger-is-accepted-after-a-lagging-machine-writes.md). The others are [a staging area that comes back](../bugs/staging-area-comes-back-after-a-loss-of-power.md) and
[a wrong reason for a full disk](../bugs/full-disk-is-called-a-missing-directory.md). The first had a sibling, mended with it: a finished job accepted an older state of its ledger. Nobody has attacked these mends yet.

**Reproducers.** All 20 of the group gave 0 with the mends. So did 37 trials of the stories about ledgers and lost output in the check of the promises (seeds from 447000), with 54 faults.

| changed test | verdict |
| --- | --- |
| `test_output.py` | As strict. The tests of staged pieces moved to machines that seem to be on NFS, since only those stage now. A finished job must now write its Zarr field again, where it had to fail |
| `test_staged_pieces.py`, `test_xarray.py` | They now ask for the right output where they asked for a failure. But no test was left in which an earlier output lies at the path of one that lacks a staged piece. `test_output.py::test_an_earlier_output_does_not_stand_in_for_a_missing_piece` restores that |
| `test_peers.py`, `staging_area_test.cpp`, `publishing/launcher.cpp` | As strict: a comment, and calls that now take the run |
| `checkers/pauses.cpp`, `checkers/replicas.cpp` | Stricter, but for one thing: a machine that is down no longer counts as one that could have taken the result's second replica. That is right |
| `ALaterCheckpointRepairsADamagedReplica` | As strict. Its own seed must still pass, and the repair must be reached by one of 200 timings of the scenario |

**Leads.** Not tried beyond the reproducers: etcd's disks, the placing of replicas, congestion, and real NFS. Enough lagging machines can make more commits on a restored ledger than the right one has,
and the others then join them. A machine whose copies of the record were lost with its power cannot tell a restored ledger at all.
