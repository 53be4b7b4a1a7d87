# A start that is killed while it clears away a failed one leaves an `etcd` that is in the way

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that removes only what a start has made](failed-start-still-removes-what-has-its-names.md), which brought it.

**How it showed.** A start with `--ledger etcd` was killed while it wrote its certificates, and the next while it removed them. At 4 of 7 places for the second kill, the third start was refused: "etcd is in the way; use an empty --dir". Nothing had been saved, and nothing was lost.

**Cause.** `remove_unborn_job` removes `etcd` in the order of its listing. Once `etcd/job-is-starting` has gone, nothing shows that the rest is ours.

**Fix.** That mark is removed after everything else in `etcd`.

**Test.** `test_operator.py::test_so_it_is_if_the_start_that_was_removing_it_is_killed_too`

**Review.** A reviewer killed a start just before `job.json`, and then the next at each of the 40 calls by which it removes what was left. The same command ran after each.
A user's file that was put in after the kill was always kept: in the job's directory, in `etcd` or `ledger`, as `secret`, or as `etcd/ca.key` once the mark had gone.
But one inside `etcd/e0` was deleted while the mark was there, as it was before this fix. [That is fixed too](failed-start-removes-files-in-a-members-folder.md).
The test [is a little less strict than it was](../reviews/changed-tests.md).

**Cost.** None.
