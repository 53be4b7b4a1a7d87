# A changing mask passed for that of the first day if its files were unlike

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the refusal of a changing mask](a-mask-in-daily-files-is-that-of-the-first-day.md).

**How it showed.** A mask of sea ice was in daily files of its own. The file of the day on which it changed had one more variable, or listed them in another order. The census used the first day's mask for all days, with status 0.

**Cause.** `later_masks` in `libs/grids/model_grid.cpp` took only files with the same list of variables for a series.

**Fix.** If the mask has a time axis, it is also compared with each one of its name that has one, in a file without u.

**Test.** `test_contradictions.py::test_also_if_its_file_has_another_variable_than_the_first`

**Cost.** Two grid files whose masks have one name, a time axis and different land are refused. Give only one.
