# A repair whose answer was lost waits out a congestion that has ended

Group: progress. Kind: failed check. Rank: 4. State: fixed.

**Found by.** The simulator's seed 55007106037 at eb6553ec.

**How it showed.** A holder died while a link was congested, and the connection that carried the repair's answer broke. Eighteen seconds after the congestion had ended, the request had not been repeated, and a stripe still had one replica.

**Cause.** Only the sender learns of such a break, so the asker waits for its timeout. That counted the congestion three times. It had an allowance of 6 s for it, it had learned 8 s from an answer that the same congestion had delayed, and it doubled those after a failure. We had first blamed only the allowance.

**Fix.** What the allowance explains is no longer learned. The wait in that seed falls from 22 s to 8 s.

**Test.** `Story.ALostAnswerIsSoonAskedForAgainAfterACongestion`.

**Cost.** On a congested link, a source with a slow disk may be asked again sooner.
