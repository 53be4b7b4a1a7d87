# A resumed script computes from a record that it extended later

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the change for [finished appends](../finished-appends.md). No release had it.

**How it showed.** A loop appended a year and summed the labels with `bw.compute`. Its resume printed the second year's number for the first.
The same check found that `resume --from-start` after two appends dropped the saved work and then failed, and that a catalog without labels was refused when its unit of time changed.

**Cause.** The first append passed, but only its returned table was cut back. A job that started again planned from a record that it could no longer replace. And the catalog's stored times were named by the new unit.

**Fix.** A call that reads such an output is refused until the script has passed the append that wrote it. A job that starts again keeps its plan only if no later append has followed, and is otherwise refused before anything is dropped. The stored times are converted.

**Cost.** Such a script still cannot be resumed. Code of its own that opens the files finds the longer record, which nothing can notice without a watcher.

**Test.** `test_resuming_appends.py::test_no_call_reads_an_output_that_is_still_ahead_of_the_script` and the one before it; `test_appended_times.py::test_and_if_only_the_catalogs_rows_have_its_dates`.
