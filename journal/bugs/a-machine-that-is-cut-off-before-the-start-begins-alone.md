# A machine that is cut off before the start can begin the job alone

Group: progress. Kind: broken promise. Rank: 3. State: open.

**Found by.** The third check of the promises, with seed 470114 of `tests/soak/promises.sh`. It breaks promise 39: in a partition the larger side goes on.

**How it showed.** m1 was cut off from the other four, but not from the ledger. The coordinator was killed while the job still waited for machines. m1 took over, began alone after 10 s, and finished. The catalog was right, but the result had one copy.

**Cause.** Two waits race. A new coordinator begins once nobody has arrived for `wait_for_members`: 10 s, or the failure timeout if that is longer. Until then the record has no members, so the other side can be counted only after two of its machines have entered themselves as outsiders. They wait for `first_contact` before they do: 9 s by default, and more than `wait_for_members` with a long failure timeout. `may_start` does not look at the outsiders.
In the simulator, the machine that was cut off finished a job of 4 s alone in 10 of 32 runs with a failure timeout of 10 s, and in none with the default. A job of 60 s always ended on the larger side, which had taken over meanwhile.

**Attempts.** None was built: it was found too late for a change to the protocol to be tested. Left to try: a coordinator that hears no more than half of the job's machines does not begin until the others have had time to enter themselves and to vote, and `are_ordered` asserts that order. That would delay every start at which half of the machines are absent.

**To avoid it.** Keep the default `--failure-timeout`, with which the others are usually in time. Give `-o` a shared path, so that the output does not depend on that one machine.

**Test.** `Progress.AMachineThatIsCutOffBeforeTheStartDoesNotDoTheJobAlone` in `tests/simulation/stories/progress_test.cpp`, which is expected to fail.
