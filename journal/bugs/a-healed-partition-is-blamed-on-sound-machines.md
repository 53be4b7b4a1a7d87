# Sound machines were evicted for connections that a healed partition had broken

Group: progress. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** CI, in which `test_a_partition_that_paused_the_job_evicts_nobody_on_the_other_side_when_it_heals` failed once (promise 41). 66255f74 has the bug too.

**How it showed.** Two of four machines were cut off, and the job paused. After the partition had healed, a machine was evicted as "cut off from another", and was quarantined. No answer was wrong.
CI kept no log of the run, and 40 more runs passed. When the two machines began to send about 1.5 s after the others, 9 of 12 runs of 66255f74 failed in this way. In six of those only they were evicted, as in CI.

**Cause.** The coordinator blames nobody for a broken link if one of its ends has just returned from a silence. It could lose that knowledge in four ways.

1. It forgot all returns at the rollback that ended the pause. But TCP waits ever longer between its tries, so a connection that stalled in the partition can time out after that rollback. This is what the 9 runs showed.
   The simulator's connections try every 0.4 s and never time out once healed, which is why no seed had found it.
2. A machine that was cut off from the ledger too judged the coordinator's side by the last status that it had read. That could be from the job's first moment, when the coordinator heard only itself.
   It then sent a takeover, which could arrive with the healing, and as coordinator it knew of no silence. The simulator showed this in 17 of 200 runs. It also broke promise 39, that of two halves the coordinator's goes on.
3. A new coordinator learned who was still silent, but not who had just returned.
4. A return counted for 9 s even while the ledger was down, when no report can be dealt with.

**Fix.** A return outlasts a rollback. A node challenges the coordinator only by a status that it has read since it lost touch. The status lists the members that are or were just away, for the next coordinator.
The 9 s do not run while the ledger fails.

Closing every connection at a rollback was considered instead of the first change. It would make each rollback repeat all handshakes, and a break that was already queued in a worker would still be reported.

**Test.** The four stories of `tests/simulation/stories/healing_test.cpp`, one for each cause.

**Cost.** If a link of a machine that has returned really stays broken, it is now blamed up to 9 s later, and the job may recover in vain in that time. The status has one more list, which is empty without faults.
