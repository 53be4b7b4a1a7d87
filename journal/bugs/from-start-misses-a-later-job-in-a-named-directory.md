# After a stop, `--from-start` did not reach a later job in a directory of its own

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A script gave each of two jobs a `dir`. Their source changed, and `resume --from-start` was stopped in the first job. The resume that it printed gave the new result of the first and the old one of the second, with status 0.

**Cause.** The first job to start again marks the later ones, but knew only those that lie in the program's directory.

**Fix.** That directory has a file `named-job-*` for each of the others. They are marked too, if they still hold a job of this program.

**Test.** `test_from_start.py::test_from_start_reaches_a_later_job_in_a_named_directory_through_another_stop`

**Cost.** One synced file for each such job.

**Review.** A reviewer read the change, and saw the test fail without it.
