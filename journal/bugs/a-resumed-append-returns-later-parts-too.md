# In a resumed script, `compute(append_dim=)` also returned what later calls had appended

Group: scripts. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Writing the tests of the known issues. It broke promise 8.

**How it showed.** A script appended one part, took the mean of what that call returned, appended a second part, and was killed. Undisturbed, it prints 1.0. Resumed, it printed 1.5 and exited with 0. The record itself was right.

**Cause.** An append that has been made already is skipped, and it returned all that the output held by then.

**Fix.** It returns the record only up to its own last time (1e156946). A script in which a job has read that result [is still refused](a-script-with-a-job-between-two-appends-is-not-resumed.md).

**Test.** `test_compute_append.py::test_an_append_returns_the_same_record_in_a_resume`
