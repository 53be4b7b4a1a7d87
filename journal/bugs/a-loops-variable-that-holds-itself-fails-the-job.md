# A loop's variable that holds itself fails the job

Group: identity. Kind: crash. Rank: 4. State: fixed.

**Found by.** An independent review of the fixes to Python.

**How it showed.** `job.run` raised RecursionError inside a loop over such lists. eb6553ec ran it.

**Cause.** The call site looked for temporary paths in nested lists without a limit.

**Fix.** Below four levels it leaves a list to the digest, which knows cycles.

**Test.** `test_skipped_jobs.py`, the row "a list that holds itself".

**Cost.** None.
