# A pool refuses a subclass of DataFrame that has `_metadata`

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of pools and resumes.

**How it showed.** The call was refused for too deep a recursion. This was never released.

**Cause.** A table with added attributes was sent as a copy without them, but such a class gives them to its copies.

**Fix.** The attributes are added to the state in the table's own pickle.

**Test.** `test_one_answer.py`, the row "an attribute of a table".

**Cost.** None.
