# A repair whose answer was lost waits out a congestion that has ended

Group: progress. Kind: failed check. Rank: 4. State: open.

**Found by.** The simulator's seed 55007106037 at eb6553ec.

**How it showed.** A holder died while a link was congested, and the connection that carried the repair's answer broke. Eighteen seconds after the congestion had ended, the request had not been repeated, and a stripe still had one replica.

**Cause.** Only the sender learns of such a break. The asker waits for its timeout, which congestion lengthens, and a node remembers a congestion for at least 20 s.

**Attempts.** None was built. A limit on that timeout would repeat requests on links that really are that slow. The sender could report the break, but that takes a new kind of message, which could be lost too.

**Test.** `OpenSeed.ALostAnswerIsSoonAskedForAgainAfterACongestion`, which is expected to fail. It runs the seed, and is not yet a scripted story.

**To avoid it.** Nothing is needed for a right answer. The second replica comes later.
