# A finished append is taken for the same call further on

Group: scripts. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of outputs. It breaks promises 55 and 186.

**How it showed.** On separate machines, a script appended a day, ran two censuses, and gave the same append again. Its resume took the first append for the last job, and so ran the censuses as new ones, which failed.

**Cause.** In the resume both appends have nothing to do, and launch equal jobs that stand in. Only the later one's identity was known.

**Fix.** A real append notes a digest of its call, and a stand-in first looks for the finished job that has it. Always taking the job in its own place would be simpler, but would break a script that skips an earlier job.

**Test.** `test_skipped_jobs_on_nodes.py::test_a_finished_append_is_not_taken_for_the_same_call_further_on`.

**Cost.** On separate machines, an append hashes its arguments once more, and writes two empty files.
