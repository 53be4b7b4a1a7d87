# A sparse file in a colleague's job filled the memory of whoever looked at it

Group: security. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for security, by making each file of a job 1 TB long.

**How it showed.** `blockwork report` read `job.json`, a log or a profile until it had no more memory.

**Cause.** They were read whole, whatever their size.

**Fix.** Status and the report refuse a file of over 1 GB before they read it.

**Test.** `test_security.py::test_the_report_refuses_a_file_that_claims_to_be_huge`

**Cost.** That refusal.
