# A file that `finish` writes could be of a result that had been withdrawn

Group: commits. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Reading the code. The guides stated it as an exception.

**How it showed.** Both holders stall in `finish`. Other machines compute the job again, run `finish` and exit with 0. A holder then wakes, and writes the file of the old result over theirs. The two differ if callbacks are not deterministic.

**Cause.** Nothing can fence the program's own code, and nothing in the ledger said that it had begun.

**Fix.** Each result is entered in the ledger, by the head of its log, before its first `finish` begins. A later result may follow only if it is the same. Otherwise the job exits with 1, and a resume is the user's word that the old holders are stopped.
The census and the tracks are exempt, since they write only by rename.
We also weighed never giving up a result once its `finish` had begun. That would have needed a person for deterministic jobs too.

**Test.** `test_stalled_finish.py::test_finish_is_given_a_second_result_only_if_that_is_the_same`

**Cost.** A job on separate machines that has a `finish` of its own makes one more write and a few more reads of the ledger.
Comparing only the heads of logs brought [another bug](equal-results-with-staged-pieces-count-as-different.md), and [so did trusting every resume](a-resume-is-taken-for-the-word-that-a-holder-is-stopped.md).
