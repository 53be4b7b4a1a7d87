# In a resumed script, `compute(append_dim=)` also returns what later calls had appended

Group: scripts. Kind: wrong answer. Rank: 3. State: open.

**Found by.** Writing the tests of the known issues. It breaks promise 8.

**How it showed.** A script appended one part, took the mean of what that call returned, appended a second part, and was killed. Undisturbed, it prints 1.0. Resumed, it printed 1.5 and exited with 0. The record itself was right.
If a job such as `bw.reduce` has read the first call's result, the resume is refused as another job, with status 2. A script with a single append and later jobs was resumed correctly.

**Cause.** An append that has been made already is skipped, and returns all that the output holds by then.

**To avoid it.** Select the times that you mean from what the call returns.

**Test.** `test_known_issues_in_python.py::test_an_append_returns_the_same_record_in_a_resume` and `test_a_script_is_resumed_although_a_job_lies_between_its_appends`, which are expected to fail.
