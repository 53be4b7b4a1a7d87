# While a job is paused, one long outage of a disk is counted several times

Group: progress. Kind: lesser fault. Rank: 4. State: fixed.

**Found by.** Reading the code, and then a unit test.

**How it showed.** The machine's quarantine grew for as long as the pause lasted.

**Cause.** The trouble is reported at each decision until the eviction is recorded, which a pause puts off. It counted anew whenever the quarantine had run out.

**Fix.** It counts once for each set of workers.

**Test.** `MembershipPolicy.CountsOneLongOutageOfADiskOnce`.

**Cost.** None is known.
