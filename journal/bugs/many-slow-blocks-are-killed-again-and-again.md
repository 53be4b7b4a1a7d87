# More than 32 slow blocks were killed again and again

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A job that needs 130 s took 390 s, and a larger one had not ended after an hour.

**Cause.** The longer allowance was counted from the last 32 incidents.

**Fix.** For each step the record keeps the longest hang that has left that list, and every block gets eight times as long.

**Test.** `HangDetector.ABlockGetsLongerEvenIfTooManyHaveHungToRememberEach`. This test was not run without the fix; the reviewer's reproducer fails without it, and passes with it.

**Cost.** The record has two more fields.
