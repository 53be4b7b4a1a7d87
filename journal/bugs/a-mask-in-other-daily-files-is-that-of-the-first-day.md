# The census used the first day's mask for all days, if it lay in other files than u

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for a mask in the files of u](a-mask-in-daily-files-is-that-of-the-first-day.md).

**How it showed.** A mask of growing ice lay in daily files of its own, or in those of v. The catalog had 94 eddies for 84, with status 0.

**Cause.** Only the files of u were compared.

**Fix.** A mask from another file is compared with those of all files that have the same variables as that one.

**Test.** `test_contradictions.py::test_so_is_one_in_daily_files_other_than_those_of_u`

**Cost.** Those masks are read before the job starts. One that lacks a time axis, while u has one, still says that it is constant.

**Review.** A reviewer found that a changing mask still passed if its daily file had an extra variable, or listed them in another order. [That is mended](a-daily-mask-in-unlike-files-is-that-of-the-first-day.md).
