# A machine that left took its parts of a commit that was set aside with it

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Reading `departures.cpp`, and then a story in the simulator.

**How it showed.** A job went back to its input, and its surviving machines were then replaced, with notice. When the lost holders returned, the old commit lacked the parts of those that had left.

**Cause.** Only the replicas of the present commit were handed over.

**Fix.** The coordinator asks machines that stay to fetch those parts, shards and logs alike, and adds them to the record as holders.
A machine waits for that for up to three quarters of its grace, and then leaves anyway, since the job does not need those parts in order to finish.

**Test.** `SetAside.AMachineThatLeavesHandsItsPartsOver` and `SetAside.SoDoesOneThatHoldsAStripe`

**Cost.** While a commit is set aside, a machine may take longer to leave.
