# The census refused fill values that could not change its catalog

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for land outside the first plane](lost-land-of-later-planes-is-not-looked-for.md), which brought it.

**How it showed.** The last record of a file had never been written, and xarray had copied its default fill as a number. The job was refused in its last window. An earlier build gave the same catalog as with NaN there.
So it was with a fill value, or packed land, only in cells that have no position.

**Cause.** The check knew only the mask and the other velocity as reasons why a cell is not used.

**Fix.** It also reads the positions. And before it refuses a level, it looks whether that holds anything but the default fill: there W is 0 or overflows, so no cell is a core.

**Test.** `test_census_datasets.py::test_a_record_that_was_never_written_is_not_refused`, `test_nor_is_land_that_has_no_position`. In 72 runs on nine layouts, such a record gave the catalog of NaN.

**Review.** A reviewer filled a record or a level beside scattered land, with and without a stagger. Each gave as many eddies as with NaN there.

**Cost.** Each block of such a level reads all of it. A level that is all another fill value, such as 1e30, is still refused, since W need not overflow there.
