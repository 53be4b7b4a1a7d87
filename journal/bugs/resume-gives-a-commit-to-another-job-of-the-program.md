# A sweep that skipped its finished cases gave the commit to a later case

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The resume of a program in C++ wrote a wrong answer with status 0.

**Cause.** The stopped job was found by counting launches.

**Fix.** A job is found by its fingerprint, and among equal ones by how many `Job`s had been made before it. A program in C++ that skips a case before it makes its `Job` must still tell its cases apart with `add_to_fingerprint`, since nothing else of the case reaches the library.

**Test.** `test_sweeps.py::test_the_commit_goes_to_its_own_job_although_the_program_passes_over_others`

**Cost.** None.
