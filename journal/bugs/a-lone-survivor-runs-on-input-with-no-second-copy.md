# A lone survivor runs rounds on one-off input that has no second copy

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** What was left by the fixes for [a job that starts alone](job-that-starts-alone-does-not-save-its-input.md) and for [a script's last survivor](last-survivor-says-that-it-is-saving.md).

**How it showed.** [Promise 29](../../docs/promise-list.md) says that input that is not re-readable is saved on two machines before the first round. If all disks but one die while it is loading, the rounds run with no saved copy.
In a script's later job, the last survivor runs them with one. Both say that nothing is being saved.

**Cause.** One disk cannot hold two copies, and the job goes on rather than wait.

**Our first verdict.** No fix keeps both promise 29 and promise 7. Let one of two machines die for good before the input is saved. If the other runs a round, it breaks 29. If it runs none, one death has ended the job, which breaks 7.
It cannot tell whether a machine will come back, so no wait of a fixed length helps. We keep 7: a wait would not bring back what has left the source, and a job that ends sooner is at risk for less long.
If blocks are then lost and loaded again, [the job says so](one-off-input-is-loaded-again-without-a-word.md).

**Fix.** We reversed that verdict, since data that cannot be replaced goes before availability, and since the survivor kept no copy at all: one crash of its workers loaded the input again.
The survivor now commits the input on its own disk, which replaces no other commit. Its blocks then wait, and the job is paused. The ordinary repair gives that commit its second replica as soon as a machine comes, and only then does it count.
A script's later job waits for two machines before it loads such input, as its first job does.
The simulator showed three more needs. A machine on probation is admitted at once for that replica, and the repair goes before a new epoch, or workers that died every 50 ms put it off for ever.
And if the one copy is damaged during the wait, the blocks are saved again from memory. If its whole store is wiped, the job pauses and names them.

**Test.** `test_node.py::test_a_lone_survivor_runs_no_round_on_unsaved_input`, `test_several_jobs.py::test_after_a_death_between_two_jobs_only_one_off_input_waits_for_a_store` and `Joining.ALoneSurvivorSavesItsInputAndWaitsForASecondMachine`.
In every seed, `pauses.cpp` now checks that no round runs on such input before two machines have it.

**Review.** An independent check found that a pool of two now paused without end, with advice to resume that no pool's client can follow. We let a pool's last machine go on, and [took that back](a-pools-last-machine-runs-on-the-only-copy-of-its-input.md) for better advice.

**Cost.** A job of two machines that loses one before such input is saved waits until another is started. So does the next job of a script that is down to one machine, unless its input is re-readable.
