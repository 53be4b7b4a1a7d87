# A machine that had missed a `--from-start` withdrew another's report of a change

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** One of three machines was away while the others started again under `--jobs-dir`. They were stopped, and a file that only one had read was changed. That one refused the resume, but the other two finished with old and new mixed, and status 0.

**Cause.** A store of an earlier start makes a launch behave as with `--from-start`. Such a launch heeded no reports and withdrew them all, although it had dropped no work.

**Fix.** A launch that finds saved work in the ledger after it has dealt with the option is a plain resume, whether or not its own notes are dropped.

**Test.** `test_resuming_on_nodes.py::test_a_change_that_one_machine_had_read_is_right_or_refused_on_each`

**Cost.** None.

**Review.** The test fails without the fix. A machine that had stalled through a `--from-start` was still let in with that option, also after the ledger had been lost.
