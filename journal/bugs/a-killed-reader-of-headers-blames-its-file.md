# A killed reader of headers had its file called damaged

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Reading the code. It was listed as a fault without a test.

**How it showed.** The machine would exit with 2.

**Cause.** Any end of the reader's pipe counted as a crash.

**Fix.** A reader that was ended by SIGKILL, SIGTERM or SIGHUP is started again, as a deadlocked one is. If that keeps happening, the job fails without blaming the file.

**Cost.** The header is read again.

**Test.** `Forked.AKilledReaderIsStartedAgainAndRepeatsNoResult`, `Forked.OnlyACrashIsBlamedOnTheFile`
