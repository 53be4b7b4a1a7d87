# All machines ignored `--from-start` if none had a copy of the record

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The reviewer who checked the promises (seed 460287). Another repeated it by pausing the launchers as their nodes started, and killing them after some commits.

**How it showed.** Each machine said that others had gone on with the job, and the commit was not dropped.

**Cause.** A machine without a copy of the record took the job for resumed by others.

**Fix.** Such a machine looks for its own earlier nodes in the ledger's record. While one is a live member there, nobody has gone on without it.

**Test.** `test_operator.py::test_from_start_acts_on_machines_that_died_before_they_had_copied_the_record`

**Review.** A reviewer gave `--from-start` to a machine without a copy, after the others had gone on, made commits and been killed. It was rightly ignored, and the answer was right.

**Cost.** None.
