# With a slow ledger, a machine that was cut off took over again and again

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** If a status took over 0.4 s to write, the job never began.

**Cause.** That time was fixed, and no node remembered earlier takeovers.

**Fix.** After two takeovers in a row each doubles it, up to 26 s. A node forgets them once it has heard one coordinator for 10 s.

**Test.** `Progress.AMachineThatIsCutOffStopsTakingOverFromASlowStatus`

**Cost.** From the third coordinator that dies within 10 s of the last, a takeover is slower.
