# Without extended attributes, an unchanged catalog is called changed

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** Each append to a CSV said that it had been changed, and left a `displaced-*` file that held only the old note.

**Cause.** The old `.seal-` file passes through the attempt, where anything with contents was taken for somebody's work.

**Fix.** Such files are known by their names.

**Test.** `test_appended_dates.py::test_without_extended_attributes_only_the_seal_is_left_beside_a_catalog`
