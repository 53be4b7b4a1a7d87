# A job on another line takes the commit of an unfinished one

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Reading the code, in an independent review. It breaks promise 6.

**How it showed.** A resumed script passed over its unfinished job. The next one had the same fingerprint, and went on from that commit.

**Cause.** The lines of a call site chose among equal jobs, but only the loops' variables and the folder could refuse one.

**Fix.** The lines are compared too, unless the job is self-contained.

**Test.** `test_skipped_jobs.py::test_a_commit_from_another_line_is_used_only_on_the_word`.

**Cost.** A script that reaches its unfinished job by another branch needs `--any-order`.
