# The census used the first day's mask for all days, if each had its own file

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A tester of the clients and connectors.

**How it showed.** With a mask that covered half of the sea from the second day on, four daily files gave 212 eddies for 126, with status 0. The same cells in one file, or as a Dataset, were refused.

**Cause.** The mask came from the first file that has it, and its later versions were never looked at.

**Fix.** If that is the first file of u, the others are refused unless their masks have the same land. A mask without the time axis of its field says that it is constant, and is not read again.

**Test.** `test_contradictions.py::test_a_mask_that_changes_from_file_to_file_is_refused`

**Cost.** Such a mask is read from every file before the job starts. To avoid that, put it in a file of its own, and name that first.
