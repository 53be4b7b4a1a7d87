# A resumed append returns the rows of other files

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the change for [finished appends](../finished-appends.md). No release had it.

**How it showed.** A record was made again from the same first files, and extended twice with other currents. A resumed script then passed its own append, and returned those rows.

**Cause.** A longer record with the same first edition counted as the job's own output, extended.

**Fix.** The note lists the editions that an output extends, and the job's own must be among them.

**Cost.** Up to 360 bytes of the note, which leaves less room for uneven times. A resume is refused at an append that over 32 others have followed.

**Test.** `test_resuming_appends.py::test_nor_is_one_that_has_only_the_same_beginning`.
