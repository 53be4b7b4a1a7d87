# A script failed on a machine that stalled just after it had published a census's catalog

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A check of the promises, with random faults.

**How it showed.** The writer was paused just after the catalog had its name, and the second holder published again. The first woke, and its script exited with 1: the catalog "has been replaced or changed". The others finished rightly.

**Cause.** The census prints its outcome before the ledger records the publication. Python took that for the last word, and accepted only the file that it describes.

**Fix.** For Python, the census prints one more line once the ledger has its answer: the final outcome, or the machine that has delivered instead. Python goes by the last line.

**Test.** `test_several_jobs.py::test_a_census_whose_writer_stalls_just_after_it_has_published_fails_no_script`

**Review.** A reviewer ran the first script again in its four forms, and all pass.

**Cost.** None.
