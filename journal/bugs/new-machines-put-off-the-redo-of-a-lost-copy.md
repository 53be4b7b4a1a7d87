# A stream of new machines puts off the redo of a job whose lasting copy is lost

Group: progress. Kind: lesser fault. Rank: 4. State: open.

**Found by.** An independent check, which followed a lead of the rule's author.

**How it showed.** All stores and all objects of the lasting copy were deleted. Then a new machine came every 9 s. The job stayed paused for as long as they came, 63 s, and status kept promising a redo in 11 s. It began again 20 s after the last.
Nothing was lost that was not gone already.

**Cause.** By reading: a newcomer may be the first that can read the copy, so it is admitted and asked. That makes a new epoch, and `LossPolicy::observe` starts the silence again at each new epoch.

**A fix that was not tried.** Let an epoch that only admits a machine keep the time of the silence, and hold the redo back only until that machine has answered. That belongs under the simulator.

**Test.** `test_a_job_whose_copy_is_lost_is_computed_again_although_machines_keep_coming`.
