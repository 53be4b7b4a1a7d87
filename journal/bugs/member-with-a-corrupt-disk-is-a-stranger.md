# A member whose disk was corrupted was refused as a stranger

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The last check of the promises (71), in two jobs of the audit.

**How it showed.** A member's disk was corrupted before the first commit, and it returned after the end. It exited with 2, and said that the run had "ended without this machine". The answers were right.

**Cause.** Of the three traces of having taken part, corruption spoils `job.json` and the copy of the record. The third, the empty file `run-*`, is made only with the store's first write.

**Fix.** Before its node can join, each launch makes an empty file that is named after its instance, by which the record knows it. So does a launcher that runs its job again.

**Test.** `test_node.py::test_a_member_whose_disk_was_corrupted_before_it_saved_anything_is_no_stranger`

**Review.** A reviewer saw the test fail without the marks, and the case that showed the bug pass with them.

**Cost.** One empty file in `--store` for each launch, and one listing of that directory.
