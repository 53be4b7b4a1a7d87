# A job asked for a second machine while that machine sat out its probation

Group: progress. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** The simulator's seed 45944604891 at eb6553ec.

**How it showed.** One of two machines restarted a dozen times before the job began. The input was not re-readable. Both machines were then sound, but the job stayed paused for up to a minute, and asked for a second one.

**Cause.** Probation was waived for a machine that is needed to save the input, but only once a first copy had been committed.

**Fix.** It is waived before the start too.

**Test.** `Needless.AJobBeginsWithAMachineOnProbationIfItsInputNeedsASecondStore`

**Cost.** Such a job may load its input while its second machine still keeps restarting. That machine gets no blocks, and no round runs before the input has two copies.
