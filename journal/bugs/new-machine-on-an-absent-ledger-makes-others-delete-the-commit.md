# New machines on an empty ledger made the old ones delete the commit

Group: commits. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** While the ledger's folder was away, new machines began the job there. The old ones joined them, and deleted their replicas.

**Cause.** Only versions were compared, and the new ledger soon had a higher one.

**Fix.** The run's id is compared with the store's mark. A node also ignores heartbeats and records from another run's nodes, and a launcher removes
no staged piece of another run.

**Test.** `test_operator.py::test_a_machine_does_not_join_a_run_that_others_have_begun_on_a_wrong_ledger`,
`Staging.ThePiecesOfAnotherRunAreNotRemoved`

**Cost.** The record and heartbeats have a new field. A machine whose store has served an unfinished run refuses any other ledger without
`--from-start`, even if no round was committed. The staged pieces of a run whose ledger is lost stay until they are removed by hand.
