# Machines that were up before their ledger, after a loss of power, deleted the commit

Group: commits. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** After a loss of power on XFS, two machines started before the ledger was mounted. They began the job anew, and deleted every
replica of the commit as garbage.

**Cause.** A machine knew of its commit only from `last-record`, which is never synced and came back empty.

**Fix.** The first record draws a random id for the run. A store is marked with it, by the name of an empty file, in the first sync that it makes. The
launcher and the node both refuse a ledger that does not hold that run.

**Test.** `test_operator.py::test_a_store_knows_its_run_without_the_files_that_were_never_synced`

**Review.** Testers found two holes, both mended: [a result that had not been delivered](absent-ledger-deletes-an-undelivered-result.md), and [a restored ledger](old-ledger-is-accepted-after-a-lagging-machine-writes.md).

**Cost.** The record and heartbeats have a new field. A machine whose store has served an unfinished run refuses any other ledger without
`--from-start`, even if no round was committed.
