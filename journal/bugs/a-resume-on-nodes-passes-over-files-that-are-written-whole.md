# On separate machines, a resume did not check the census's map, nor some outputs of `bw.reduce`

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** While a script was stopped in its third job, another run replaced the file in which `bw.reduce` had put a total. The resume read that run's total, with status 0. A file that was removed stayed away, as did the census's map.

**Cause.** A resume takes a finished job's saved result, and checked only the outputs of its plan. That total is a `WholeFile`, which `finish` writes, and the script does not know the map's place in the census's plan.

**Fix.** Whoever writes such a file notes its path, size and time in the shared directory. A resume refuses one that has been replaced, and a holder of the result writes one again that is gone.

**Test.** `test_between_jobs.py::test_a_resume_on_separate_machines_sees_to_files_that_are_written_whole`

**Review.** A reviewer ran the first case again, and it passed. No other trigger was tried.

**Cost.** As with other outputs, a script that edits such a file, or gives two jobs one path for it, must move it away before a resume. Files in buckets, and those that `finish` writes by its own means, are not noted.
