# `blockwork node` overwrote a `job.json` of the user's own

Group: scripts. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A `--store` that held such a file had it replaced without a word.

**Cause.** Any file that did not parse was taken for a damaged one of ours.

**Fix.** It counts as ours only if the machine's store or `last-record` lies beside it. Otherwise the directory is refused.

**Test.** `test_node.py::test_a_job_json_of_the_users_own_is_not_overwritten`

**Cost.** A machine that has lost both of those, and whose `job.json` is damaged too, is refused until that file is removed.
