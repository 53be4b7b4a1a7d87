# An append refused the missing value that its first part had

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** A part with `missing_value=-999` was written with the `dtype` int8. The next part, and the same call again, were refused for that attribute.

**Cause.** The first call drops a mark that the type cannot hold, and stores the encoding's fill value in such cells. An append took that mark for a conflict.

**Fix.** An append to a record whose type was chosen does as the first call did.

**Test.** `test_encodings.py::test_a_mark_that_the_chosen_type_cannot_hold_is_accepted_in_every_part`

**Cost.** None.
