# After `--jobs-dir` is restored to before a `--from-start`, the next one fails

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A developer, following a reviewer's lead.

**How it showed.** A program on two nodes was started again from the start and stopped, and its `--jobs-dir` was then restored from a backup made before that. A resume was rightly refused.
But `resume --from-start` failed too, in the second job, with "the ledger has gone back", and advised itself.

**Cause.** Starts are counted in that directory, so the new one gets a number that the machines' stores have had already, and those are not taken for void.

**Attempts.** That case is fixed. A machine now numbers the new start after the highest that its stores of later jobs have had, and marks those between as begun. The first job's store does not count, since it may have the number of a start that was refused.
What is left is that a machine which reached no later job of the lost start is the first to be given the option. It uses the lost number again, and the others fail as before. To remove the later jobs' stores as the start begins would not be enough. A machine that comes late cannot tell the new start from the lost one of that number, and in etcd or a bucket the lost one's ledgers have the same keys.
Left to try: let the machines agree on a name for each start, and put that into the later jobs' stores and ledger keys.

**Fix.** [Saved work now belongs to one launch](../launches.md): the first job's record has the number of the latest start, so a new one is numbered after it, whatever the directory has lost.

**Test.** `test_sweeps.py::test_so_it_does_if_the_first_machine_had_reached_no_later_job_of_that_one`.

**Review.** The test of what is fixed fails without the fix. A launch that failed between its two marks showed [a new bug](a-start-is-taken-for-begun-before-it-has-passed-over-a-lost-one.md), which is fixed.
