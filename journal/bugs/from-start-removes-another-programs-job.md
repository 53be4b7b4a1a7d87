# `--from-start` removed another program's job from a directory that the code names

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools, by reading.

**How it showed.** A script's second job has `dir="own"`, where another program had run since. The resume removed that job and exited 0.

**Cause.** A later job that starts again may have another fingerprint, so any job with another was taken for its earlier self.

**Fix.** It must have the same command too. Otherwise the resume is refused.

**Test.** `test_from_start.py::test_from_start_leaves_another_programs_job_in_a_named_directory`

**Cost.** None.
