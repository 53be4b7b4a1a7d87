# The test of a ledger that takes no writes failed under a long path

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The reviewer who checked the promises.

**How it showed.** With a longer `TMPDIR` the job said "cannot write job.json: File too large", and the test waited in vain (promise 134).

**Cause.** The test limits files to 1,024 bytes, which job.json must fit and a record must not. But job.json holds four paths.

**Fix.** The limit and the machines are both doubled.

**Test.** `test_operator.py::test_a_ledger_that_takes_no_writes_is_named`, with a `--basetemp` of 90 characters.

**Cost.** None.
