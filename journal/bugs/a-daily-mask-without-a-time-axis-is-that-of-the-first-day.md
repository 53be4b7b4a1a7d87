# A changing mask without a time axis passes for that of the first day

Group: input. Kind: wrong answer. Rank: 3. State: open.

**Found by.** A reviewer of [the refusal of a changing mask](a-mask-in-daily-files-is-that-of-the-first-day.md), as its limit.

**How it showed.** Each daily file had that day's mask, without the time axis that its velocities had. The census used the first day's mask for all days, with status 0.

**Cause.** A mask that lacks the time axis of its field is taken to be constant, and is read from the first file alone.

**Attempts.** Masks with a time axis are compared. Nothing was built for the others. Left to try: compare them too, which reads the mask of every file on every machine before the job.

**To avoid it.** Mask the velocities themselves, if the land changes.

**Test.** `test_contradictions.py::test_or_if_it_has_no_time_axis`, which is expected to fail.

**Cost.** None.
