# A machine that was cut off before the start could begin the job alone

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The third check of the promises, with seed 470114 of `tests/soak/promises.sh`. It breaks promise 39: in a partition the larger side goes on.

**How it showed.** m1 was cut off from the other four, but not from the ledger. The coordinator was killed while the job still waited for machines. m1 took over, began alone after 10 s, and finished. The catalog was right, but the result had one copy.

**Cause.** Two waits raced. A coordinator began once nobody had arrived for `wait_for_members`, and did not look at the outsiders. The other side entered itself as outsiders, and voted, only after `first_contact`, which can be the longer.
Also, the vote assumed that the record lists both sides. Before the start it lists no members, so three outsiders could not outvote two machines.

**Fix.** Before the start, a node that has not heard the coordinator for 4 s enters itself as an outsider, if that coordinator hears fewer than half of the machines. It still votes no sooner than it did.
A coordinator that hears fewer than half, and knows of an outsider or has lost a machine that it had heard, waits until the others have had time to vote. The vote counts the sides rightly.
Machines that are only absent leave no such sign, so that start is as prompt as promise 35 says. A machine that is started within 4 s of the job's beginning, and is cut off, still looks absent. It can only take over afterwards.

**Test.** `Progress.AMachineThatIsCutOffBeforeTheStartDoesNotDoTheJobAlone` and `NorDoTwoMachinesThatAreCutOffFromThree` in `tests/simulation/stories/progress_test.cpp`. `MachinesThatAreOnlyAbsentDoNotDelayTheStartAnyFurther` guards the ordinary start.

**Review.** A reviewer cut one and then two machines of five off before the start, the coordinator among them, with `--failure-timeout 10`. The larger side took over after 26 s, and did the job.
With default timeouts and only two of five started, the job began after 10 s, or after 15 s if one of the two died meanwhile.

**Cost.** If most machines are missing, and one of them has been cut off or has died during the wait, the start comes about 11.5 s after that is noticed, and later with a longer `--failure-timeout`. A start at which first contacts take over 4 s may write up to 16 more records.
