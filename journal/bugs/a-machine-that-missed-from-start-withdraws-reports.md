# A machine that had missed a `--from-start` withdrew another's report of a change

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** One of three machines was away while the others started again under `--jobs-dir`. They were stopped, and a file that only one had read was changed. That one refused the resume, but the other two finished with old and new mixed, and status 0.

**Cause.** A store of an earlier start makes a launch behave as with `--from-start`. Such a launch heeded no reports and withdrew them all, although it had dropped no work.

**Fix.** A launch that finds saved work in the ledger after it has dealt with the option is a plain resume, whether or not its own notes are dropped.

**Test.** `test_resuming_scripts.py::test_a_machine_that_has_missed_a_from_start_heeds_the_report_of_a_later_change`

**Cost.** None.

**Review.** The test fails without the fix. A machine that had stalled through a `--from-start` was still let in with that option, also after the ledger had been lost.
