# A variable behind two links was read from the wrong file

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A soft link to an external link gave another variable's cells.

**Cause.** Only the first link was looked at.

**Fix.** The file that holds the dataset is compared with the one that was opened.

**Test.** `test_contradictions.py::test_a_variable_behind_a_link_to_a_link_is_not_read_from_the_wrong_file`

**Cost.** None.
