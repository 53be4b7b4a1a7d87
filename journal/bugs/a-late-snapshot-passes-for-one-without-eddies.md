# An append takes a late snapshot for one without eddies

Group: output. Kind: wrong answer. Rank: 3. State: open.

**Found by.** Designing the check of [a record's dates](../editions.md#the-dates-of-a-record).

**How it showed.** A record had 8 January, without eddies, and lacked 9 January. Its note listed no runs of dates, like those of 66255f74. `census --append` was given files with the 9th and without the 8th.
It warned of the gap in the files, appended the newest days, and exited with 0, though the catalog still lacked the 9th. With the runs in the note, it refused the 9th by its date.

**Cause.** The dates of a record come from its note and from its catalog's rows, and a snapshot without eddies has no row. If the note does not list it either,
`Timeline::find_stranger` in `apps/census/append/timeline.cpp` takes whichever snapshot the files have in that place for it. A new note also leaves dates out, if the times are too uneven to fit.

**Why it is open.** No fix was tried, since the record does not hold that date. Refusing every unknown date would refuse ordinary appends to such records.

**To avoid it.** When a snapshot comes late, run on the whole record without `--append`.

**Test.** `test_known_issues_of_outputs.py::test_a_late_day_in_the_place_of_one_without_eddies_is_refused`, which is expected to fail if the note lists no runs.
