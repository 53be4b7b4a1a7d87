# An outage of the input failed every later start of the same command

Group: progress. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of the promises on real processes.

**How it showed.** The input's bucket was silent for longer than its timeout. Afterwards each restart of the same command exited with 1 and the old error, so an unattended fleet never finished.

**Cause.** The ledger kept every failure until a resume.

**Fix.** A failure is classed where it is caught. `JobFailed`, a system error, a lack of memory, and in Python an `OSError`, are an outage, which any later launch clears by a compare-and-swap.
A new machine starts without reading the ledger, so one that finds an outage in which it had no part launches again, this time through the gate. Other errors still need a resume, and on a pool every failure stands.

**Test.** `test_outages.py::test_the_same_command_goes_on_only_after_an_outage`

**Cost.** A restart loop repeats the work since the last commit for as long as such an error lasts, as it does for a file that a callback cannot find.
