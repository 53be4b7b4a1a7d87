# A script took unchanged input for changed after a job that only one machine had survived

Group: input. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the promises, under faults.

**How it showed.** Two of three machines died in the first job, and came back in the second. All ended with status 2 and "changed while it was being read".

**Cause.** A later job waits only for the survivors, and their count also said whether the job has several hosts. A process that first asked then stamped files by their inodes, and the others by their contents.

**Fix.** The count that the user gave decides that, for the whole program.

**Test.** `test_several_jobs.py::test_a_job_that_one_survivor_begins_still_stamps_files_by_their_contents`

**Review.** A reviewer read it, and ran its test and the script that first showed it.

**Cost.** A lone survivor goes on hashing input that may be a copy.
