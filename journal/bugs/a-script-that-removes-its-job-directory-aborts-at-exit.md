# A program that had removed its job's directory aborted as it ended

Group: scripts. Kind: crash. Rank: 2. State: fixed.

**Found by.** The developer of the fixes for the library, by rerunning a reviewer's scripts.

**How it showed.** Scripts that ran several jobs in a scratch folder and then removed it ended with status 134 and "double free or corruption".

**Cause.** The handler that removes the stores at exit renews the hold of a folder that is gone. That used a `thread_local` vector, which `exit` had already destroyed.

**Fix.** The list lies on the stack.

**Test.** `test_several_jobs.py::test_a_script_may_remove_its_jobs_directories_before_it_ends`

**Cost.** None.
