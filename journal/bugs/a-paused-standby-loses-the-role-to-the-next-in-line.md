# A standby that is paused for a moment loses the coordinator's role to the next in line

Group: progress. Kind: broken promise. Rank: 3. State: open.

**Found by.** [The fifth check of the promises](../reviews/promises-fifth-check.md), as finding B (promise 45).

**How it showed.** The coordinator of 210 machines was killed on a busy host. The role went to m2, which had blocks, and not to the reserved m1. The answer was right.
That run kept no logs. A standby that was paused for 3 s lost the role in the same way, and so does one that is paused for 1 s in the simulator.

**Cause.** The election knows no standby. The members try in turn, and the first is only 0.2 s ahead of the second (`Timeouts::turn_of`).

**Attempts.** Two were built and run in the simulator, with 210 machines, and taken out.
With a head start of one failure timeout, the standby kept the role through a pause of 1 s. That only moves the limit, and delays the recovery as much if both have died.
A standby that takes the role from the next in line when it is heard again did get it, after pauses of 1 s and 3 s. But the other had led the recovery by then, so the job paid for a second takeover and ended no sooner (16.6 s for 16.8 s, and 19.3 s for 19.3 s).
No complete fix is possible: until it wakes, the others cannot tell a paused standby from a dead one, and they must replace a dead one.

**To avoid it.** Nothing is needed for a right answer. It can cost time.

**Test.** `Promise.SoDoesAStandbyThatIsPausedForAMoment` in the simulator, which is expected to fail. `Promise.TheStandbyTakesTheCoordinatorsRole` is its control.
