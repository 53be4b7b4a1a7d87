# A machine without the result does not say that the input has changed

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** `test_refusals.py::test_input_that_changes_under_the_job_is_not_mixed_in`, once, on a busy host.

**How it showed.** The input was edited under a census. No catalog was written, but one machine exited with 1, and said only that the ledger did not record the output. It should have exited with 2, and named the file.

**Cause.** If no worker notices the change, the job finishes, and only the holders of the result compare the input, just before they write. They exit with 2, and leave nothing in the ledger. Any other machine waits 20 s for them, and gives up.
In that test both survivors are usually holders. On the busy host one of them had been evicted, and so only looked on.

**Fix.** A machine that gives up on the holders first compares its own input. If only a holder's own copy has changed, the others still exit with 1, and send the analyst to that holder.

**Test.** `test_refusals.py::test_a_machine_that_holds_no_result_names_the_change_for_which_its_holders_have_refused_it`. It has three machines and no fault, and failed with the same message before the fix.

**Cost.** None for a job that ends well. Such a machine still waits for 20 s.
