# A resume was refused for a finished job's output that had lost its seal

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** After a restore without extended attributes, the resume refused to write the first job's output, and advised removing it.

**Cause.** It asked whether the output may be replaced, although the job had published it and would replace nothing.

**Fix.** A resume drops that objection for a file that the ledger's summary still describes. A write-protected one is kept in the same way. A later job that reads the restored file [is still refused](restored-backup-cannot-be-resumed.md).

**Test.** `test_from_start.py::test_a_published_output_that_may_not_be_replaced_does_not_stop_a_resume`

**Cost.** None.
