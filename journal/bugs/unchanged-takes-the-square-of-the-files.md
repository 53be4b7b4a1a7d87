# `--unchanged` took a time that grew with the square of a job's files

Group: identity. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for a second change](unchanged-covers-a-second-change.md), which brought it.

**How it showed.** A job's callbacks read 1,500 files and wrote 1,500. After an edit to each input, `resume --unchanged` took 24 s on a busy host. At that rate, a file for each of 65,536 blocks would take hours.

**Cause.** `Dependencies.renew` tried each note by itself, and went through all the notes on written files for each.

**Fix.** It tries them all in one pass. That resume now takes 6 s.

**Test.** `test_what_is_noted_again_is_not_compared_with_each_output` (deleted with the watchers, which it tested), which counts steps and not seconds.

**Review.** A reviewer read the fix and found no flaw, but ran nothing.

**Cost.** None.
