# A build that a ledger refuses spoils its store for the build that began the job

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of upgrades. It breaks promise 263.

**How it showed.** New machines of a fleet came up with a later build than the 66255f74 that had begun the job. They exited with 1, on which a script starts them again. They also left a `job.json`, for which that release then refused their stores.

**Cause.** The check before `job.json` knew only older kinds of ledger. Nothing had decoded the record by then.

**Fix.** That check reads the record, and refuses one that it cannot decode with status 2.

**Test.** `test_upgrades.py::test_a_new_machine_leaves_no_job_in_its_store_if_the_ledger_is_that_releases`.

**Cost.** A machine with a new store reads the ledger once more, unless a peer has greeted it.
