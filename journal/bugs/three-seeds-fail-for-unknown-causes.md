# Three seeds of the simulator fail, for causes that were not traced

Group: progress. Kind: failed check. Rank: 3. State: open.

**Found by.** 200,000 new seeds at 0b87ef28.

**How it showed.** In 83907994 a commit was logged before it was marked. 521404397 and 25021404024 failed the check of liveness. The first two fail at 414b292c too. The third passes there, and so may be a regression.

**Cause.** It is not known whether the system or a checker is wrong.

**Why it is not fixed.** Nothing has been tried.

**Test.** `KnownIssue.ThreeUntracedSeedsPass`, which is expected to fail.
