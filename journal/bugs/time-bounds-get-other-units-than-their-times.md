# Time bounds get other units than their times

Group: output. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** `time` was 25550.5 days since 1950, and its bounds were 0 and 1. A reader that follows CF was 70 years off.

**Cause.** Each variable was encoded alone.

**Fix.** A coordinate and its bounds get one unit together. See [the design](../encoding-outputs.md).

**Test.** `test_encodings.py::test_files_with_bounds_are_appended_and_those_get_the_units_of_their_times`
