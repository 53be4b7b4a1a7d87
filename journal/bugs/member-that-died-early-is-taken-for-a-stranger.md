# A member that died just after it had joined is refused as a stranger

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A developer, when `test_gather.py::test_a_dead_machine_counts_as_a_holder_only_if_it_has_the_result` failed on a busy host.
[The refusal of a used ledger](reused-ledger-keeps-the-earlier-output.md) brought it.

**How it showed.** The coordinator lost its power 0.2 s after the job began. It came back after the end, and exited with status 2: "a run of this job that ended without this machine".

**Cause.** A machine knew that it had taken part from its copy of the record, or from the mark in its store. Both are written some time after its node has joined.

**Fix.** The record names each member's instance, and `job.json` now lists the instance of every launch. That file is synced before the node starts.

**Test.** `test_gather.py::test_a_member_that_died_before_it_had_copied_the_record_is_no_stranger`

**Review.** A reviewer read it. The instance with which a launcher [runs its job again](a-lost-staged-piece-is-not-made-again.md) is not listed, so that launch relies on the other two traces. No machine was refused in eight such jobs with faults.

**Cost.** `job.json` has a new field, which grows by one number with each launch.
