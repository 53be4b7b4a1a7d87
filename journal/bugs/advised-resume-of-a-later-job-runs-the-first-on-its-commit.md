# The resume that nodes advised ran a program's first job on the commit of its second

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Nodes with `--jobs-dir` printed `resume STORE/job-2`. In a sweep in C++, whose jobs share a fingerprint, that gave a wrong answer with status 0.

**Cause.** `job.json` had neither `--jobs-dir` nor the options of the first job.

**Fix.** It has both, and a resume of any of a machine's stores goes through the whole sequence.

**Test.** `test_sweeps.py::test_the_command_that_nodes_print_resumes_all_their_jobs`

**Cost.** None.
