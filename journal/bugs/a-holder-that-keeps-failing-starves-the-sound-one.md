# A holder that failed at once, and was started again and again, kept the sound one from publishing

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer, by reading. It was confirmed on the lease alone, and not with real processes.

**How it showed.** A holder whose disk was wiped claims the publisher's role, finds no result, and exits. If a supervisor starts it again within 2 s each time, the other holder never sees the lease lapse.

**Cause.** A launcher never waited for a claim in its own machine's name, and each new claim began the other's wait anew.

**Fix.** After two such claims in a row by different launchers, the next waits like any other machine. The other holder has been waiting for longer, and so comes first.

**Test.** `Lease.IsNotKeptForEverByAMachineWhoseLaunchersFailAtOnce`

**Review.** A reviewer only read it, and found nothing.

**Cost.** The third launch in a row that finds its machine's unfinished claim waits 2 s, or 10 s between the jobs of a program.
