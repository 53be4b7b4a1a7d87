# A resume without its ledger deleted a result that had not been delivered

Group: commits. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer of the core, by resuming a job whose output could not be written while the ledger's file system was not mounted.

**How it showed.** The machines began a new run without a word, and deleted the result and the commit. With input that could be read only once,
the script printed 0 for 42, with status 0.

**Cause.** A store was given to another run as soon as the copy of the record said "done". But done is not delivered. For the same reason a finished
job accepted an older state of its own ledger.

**Fix.** A launcher notes the run and epoch in `last-delivery` once the result has been delivered, here or elsewhere. Without that note its stores
serve no other run. A finished job refuses an older state of its ledger, and `resume` of a node refuses an empty one even after the delivery.

**Test.** In `test_operator.py`: `test_a_result_that_was_not_delivered_outlasts_an_absent_ledger`,
`test_the_store_of_a_delivered_run_serves_a_new_run_but_no_resume_on_an_empty_ledger`, `test_a_restored_ledger_is_refused_after_the_job_has_finished`

**Cost.** A machine that was stopped before it heard of the delivery, or lost the unsynced note with its power, needs `--from-start` or an empty store
for a new run. After a delivery, the same `blockwork node` command on an empty ledger still begins a new run: that is how a job is run again.
