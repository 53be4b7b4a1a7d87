# SIGTERM while the outputs were written named no command that resumes

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A census that got SIGTERM after "done" died of the signal, with no output and no word of how to go on. Nothing was lost.

**Cause.** The launcher handled signals only while it watched the job, or waited for the ledger.

**Fix.** A signal that would have killed it now ends it with status 1 and the command. It still ends at once, since the result is saved. A handler of the program's own is left in place.

**Test.** `test_stopping_scripts.py::test_sigterm_while_a_job_is_published_names_the_command_that_resumes`

**Review.** A reviewer read the change and ran the first script again, which passes. By reading, the handler would wait on a standard error that is a full pipe.

**Cost.** None. The staging areas stay until the resume, and `--json` prints nothing for such a stop.
