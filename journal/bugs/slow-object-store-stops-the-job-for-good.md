# A slow object store stopped the job for good

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** With 0.75 s for each request, no reader ever got a new record.

**Cause.** Three requests shared one deadline of 2 s.

**Fix.** A read that has fetched a record, and has used half of its time, leaves out the status.

**Test.** `test_s3_ledger.py::test_a_job_ends_though_three_requests_take_longer_than_a_call_of_the_ledger_may`

**Cost.** None.
