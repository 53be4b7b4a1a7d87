# An append skips a day that came late

Group: output. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** The file of January 5 came after the 6th had been appended, and the oldest file was deleted. The next append passed over the 5th, with status 0.

**Cause.** Only the numbers of snapshots were compared.

**Fix.** Each date that is skipped must be in the record. Dates that the note lacks are read from the catalog's rows.

**Test.** `test_appended_dates.py::test_a_day_that_came_late_is_refused_by_its_date`, `test_so_it_is_if_the_note_lists_no_runs`, `test_and_if_the_times_are_too_uneven_for_the_note`

**Cost.** With an older note, or very uneven times, two columns of the catalog are read as far back as the files go.
