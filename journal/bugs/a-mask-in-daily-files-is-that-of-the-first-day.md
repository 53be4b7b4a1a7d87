# The census used the first day's mask for all days, if each had its own file

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** With a mask that covered half of the sea from the second day on, four daily files gave 212 eddies for 126, with status 0. The same cells in one file, or as a Dataset, were refused.

**Cause.** The mask came from the first file that has it, and its later versions were never looked at.

**Fix.** If that is the first file of u, the others are refused unless their masks have the same land. A mask without the time axis of its field says that it is constant, and is not read again.

**Test.** `test_contradictions.py::test_a_mask_that_changes_from_file_to_file_is_refused`

**Review.** A reviewer compared the builds before and after on 14 layouts of masks in daily files. Constant masks kept their catalogs, [but for one](harmless-axes-are-refused-as-misplaced.md), and [a mask in other files than u's still got through](a-mask-in-other-daily-files-is-that-of-the-first-day.md).
A changing mask is refused also where the velocities have the same land, as it is in one file; leave it out there. So is one that only the first file has filled in.

**Cost.** Such a mask is read from every file before the job starts. To avoid that, put it in a file of its own, and name that first.
