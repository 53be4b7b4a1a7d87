# The directory of a script with a census in memory could not be moved

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** The resume was refused as another program's.

**Cause.** The census writes its catalog to a scratch file in the job's directory, and that path was in its fingerprint.

**Fix.** The directory is left out of that argument. Under Slurm the scratch file's name no longer follows from the directory's; that part has no test.

**Test.** `test_resuming_scripts.py::test_a_directory_with_a_census_in_memory_can_be_moved`

**Cost.** None.
