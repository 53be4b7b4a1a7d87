# `open_labels` gave another day's labels for times that were not decoded

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the census. It broke promise 227, and the last release has it too.

**How it showed.** A daily file that was opened with `decode_times=False` got the labels of the first day, if each file counted time from its own date.

**Cause.** Times that were numbers were compared without their units.

**Fix.** If the units differ, both times are decoded. If that cannot be done, the call is refused.

**Test.** `test_lining_up_labels.py::test_times_that_are_not_decoded_count_from_their_own_epoch`.
