# Under Slurm, the advice was to resume one machine's store

Group: scripts. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** That ran the machine alone, which paused for ever.

**Cause.** A node named its own directory.

**Fix.** A node that Slurm started names the shared directory, and a resume of its store goes there.

**Test.** `test_slurm.py::test_machines_that_are_stopped_name_the_whole_job_and_a_store_resumes_it`

**Cost.** None.
