# An append takes a late snapshot for one without eddies

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Designing the check of [a record's dates](../editions.md#the-dates-of-a-record).

**How it showed.** A record had 8 January, without eddies, and lacked 9 January. Its note listed no runs of dates, like those of 66255f74. `census --append` was given files with the 9th and without the 8th.
It warned of the gap in the files, appended the newest days, and exited with 0, though the catalog still lacked the 9th. With the runs in the note, it refused the 9th by its date.

**Cause.** The dates of a record come from its note and from its catalog's rows, and a snapshot without eddies has no row. If the note does not list it either,
`Timeline::find_stranger` in `apps/census/append/timeline.cpp` takes whichever snapshot the files have in that place for it. A new note also leaves dates out, if the times are too uneven to fit.

**Fix.** Such a date is taken from the labels, or from the files if they match the note's new digest of all dates. Otherwise the job begins at the snapshot in doubt, and checks it and all later ones against the catalog, as it always does the last. One that has eddies is refused by its date. If the files lack some snapshots in between, the append is refused at once.

**Attempts.** We first refused unless the snapshot kept the pace of its neighbours. That was a guess, and it refused an ordinary append to a record with a gap beside two empty days, which an existing test has.

**Cost.** Such an append reads earlier cells, which narrows promise 135. That happens once for a record of 66255f74 that is given whole. It happens each time only if the times are too uneven for the note, and the files reach far back but not to the start.

**Test.** `test_appended_dates.py::test_a_late_day_in_the_place_of_one_without_eddies_is_refused`, and the two that follow it.
