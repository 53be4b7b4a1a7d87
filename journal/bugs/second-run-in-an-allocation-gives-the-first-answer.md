# A second `blockwork slurm` in one allocation printed the first one's answer

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A batch script looped over years, and a callback opened that year's file. The status was 0.

**Cause.** Every call got `blockwork-JOBID`, and a job in it was taken for one to resume.

**Fix.** Later calls get `blockwork-JOBID.2` and so on. A directory notes its latest call, and is continued only by `resume`, by a requeue of the same command, or by a later allocation that names it while it is unfinished.

**Test.** `test_slurm.py::test_a_second_call_in_an_allocation_is_no_resume`

**Cost.** `blockwork slurm --dir` is refused on a job that has succeeded, or that began in the same allocation. The message names `blockwork resume`.
