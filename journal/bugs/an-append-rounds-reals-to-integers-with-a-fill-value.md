# An append rounds reals to a record of integers with a fill value

Group: output. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of [the new encodings](../encoding-outputs.md).

**How it showed.** 0.4 was appended as 0, although no `dtype` or scale had been given.

**Cause.** A record did not say whether its type had been asked for, so one with a fill value was taken for packed.

**Fix.** `compute` lists such variables in `blockwork_settings`, and an append widens all others.

**Cost.** `blockwork_settings` gains an entry.

**Test.** `test_encodings.py::test_only_a_type_that_was_asked_for_rounds_a_later_part`
