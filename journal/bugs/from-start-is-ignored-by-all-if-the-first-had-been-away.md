# All machines ignored `--from-start` if the first had missed a resume

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's commands.

**How it showed.** Two of three machines were resumed, committed, and were killed. Then all were given `resume --from-start`, the third first. It ignored the option and set the job going on its commit, so the others ignored it too (promise 62).

**Cause.** A machine saw only that others had gone on, and not whether they had started again or only resumed.

**Fix.** A launcher that acts on `--from-start` first notes the record's version in a register, `from-start-RUN-N`. A machine that has been away acts too, if nothing is running, the job is not done, and no note is as new as its own copy of the record.
One without a copy still cannot tell, and says that it ignores the option.

**Test.** `test_operator.py::test_from_start_acts_on_a_machine_that_has_missed_only_a_plain_resume`. `test_from_start_on_every_machine_acts_once` guards the other case.

**Review.** A reviewer ran the first case again, and the commit was dropped. `test_resuming_on_nodes.py::test_a_from_start_that_is_ignored_does_not_pass_over_a_change` now deletes the machine's copies of the record, without which it would obey the option; it asserts what it did before.

**Cost.** One synced write beside the ledger at each `--from-start` on separate machines, and one read for each earlier one.
