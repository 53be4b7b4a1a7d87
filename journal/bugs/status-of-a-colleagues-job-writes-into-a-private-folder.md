# Status of a colleague's job wrote a file into the viewer's private folder

Group: security. Kind: security. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The owner held the command up with a named pipe for `job.json`, and turned the directory into a link. Status made `shown-record`,
with lines of his choice, behind it.

**Cause.** Status wrote by name, whoever owned the directory, and `read_file` waited at a pipe.

**Fix.** Status and the report hold the directory, and write to it only if it is the viewer's own. They read only plain files, and refuse another's
job that names a folder of the viewer's as its ledger.

**Test.** `test_security.py::test_status_writes_nothing_where_another_accounts_job_leads_it`, `test_status_does_not_wait_at_a_named_pipe`

**Review.** A reviewer tried sparse files in the job's directory, which [filled the memory](a-sparse-file-in-a-job-fills-the-viewers-memory.md).

**Cost.** None.
