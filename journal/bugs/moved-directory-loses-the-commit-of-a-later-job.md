# After its directory had been moved, a script's later job began again

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** It did so without a word, under the old name.

**Cause.** Later jobs were looked for in the `--dir` of the command line.

**Fix.** [A program has one directory](resume-rewrites-the-input-of-the-stopped-job.md), and they are found from the one that is resumed.

**Test.** `test_resuming_scripts.py::test_any_part_of_a_directory_that_was_moved_resumes_the_whole`

**Cost.** None.
