# Each append with nothing new makes another edition

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of outputs. No release had it.

**How it showed.** An analyst had the labels in a bucket open in xarray. An append from cron found nothing new, and the analyst's next read failed. Such runs also used up the 32 editions within which a script can be resumed.

**Cause.** Every append added the earlier edition to the list in its note, so no two wrote the same bytes.

**Fix.** An append whose note is otherwise that of the earlier edition leaves the list as it is. So only the first idle append changes the outputs, as in the last release.

**Review.** An independent check found that a script's idle append could then not be resumed after another by a different command, whose edition did not name it. So an idle append is now also known by the edition before it, which has the same rows.
The same check found that separate machines refused the same bytes in a new file, which now pass too.

**Cost.** None.

**Test.** `test_census_append.py::test_an_idle_append_that_is_repeated_writes_the_same_bytes`; `test_resuming_appends.py::test_an_idle_append_is_passed_although_another_has_replaced_its_output`.
