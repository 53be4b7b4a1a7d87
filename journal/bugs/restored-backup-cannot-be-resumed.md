# A script that was restored without extended attributes could not be resumed

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** The resume refused to write the first job's output, which had lost its seal. Removing the file, as advised, made the second job's commit useless.

**Cause.** It asked whether the output may be replaced, although the job had published it and would replace nothing.

**Fix.** A resume drops that objection for a file that the ledger's summary still describes. A read-only one is kept in the same way.

**Test.** `test_resuming_scripts.py::test_a_published_output_that_may_not_be_replaced_does_not_stop_a_resume`

**Cost.** None.
