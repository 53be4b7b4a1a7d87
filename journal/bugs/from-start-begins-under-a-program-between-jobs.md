# `--from-start` on one machine began a second run while the script was between jobs

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools, by reading.

**How it showed.** One machine ran the code between jobs. Another, given `resume --from-start`, began the first job again.

**Cause.** Only a coordinator counted as a sign that the program was running, and a ledger that did not answer counted as none.

**Fix.** A leader that renews its lease counts too, and the machine waits for the ledger. The wait was added by reading, and has no test.

**Test.** `test_from_start.py::test_from_start_is_ignored_while_another_machine_is_between_jobs`

**Cost.** Up to 4 s at such a resume.
