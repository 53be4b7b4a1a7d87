# A changing mask without a time axis passes for that of the first day

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the refusal of a changing mask](a-mask-in-daily-files-is-that-of-the-first-day.md), as its limit.

**How it showed.** Each daily file had that day's mask, without the time axis that its velocities had. The census used the first day's mask for all days, with status 0.

**Cause.** A mask that lacks the time axis of its field is taken to be constant, and is read from the first file alone.

**Attempts.** Masks with a time axis are compared. At first the others were not, to save reading them.

**Fix.** The mask of every file is compared, with or without a time axis.

**Test.** `test_contradictions.py::test_or_if_it_has_no_time_axis`.

**Cost.** Each machine reads the mask of every file before the job. To avoid that, put the mask in a file of its own, and name that first.
