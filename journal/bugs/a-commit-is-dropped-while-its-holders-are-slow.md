# A job gave up its commit while both holders were behind a slow link

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of the promises on real processes.

**How it showed.** The round trips of both holders rose to 6 s. The job paused, and 20 s later went back to its input, although both were alive.

**Cause.** A holder could delay the redo only through the ledger, and its calls timed out until it had measured the new round trip.

**Fix.** While a redo is pending, the coordinator sends the silent holders a datagram each second. Any answer, however late, begins the wait again.

**Test.** `Pause.SoAreHoldersThatOnlyAnswerProbes`

**Cost.** A holder that answers datagrams and nothing else keeps the job paused until `blockwork restart`. Where datagrams are blocked, only the ledger tells.
