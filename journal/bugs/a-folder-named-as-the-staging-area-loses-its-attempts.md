# A private folder that was given the staging area's name lost subfolders such as `attempt-0`

Group: security. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for security, by reading.

**How it showed.** `attempt-0` and `attempt-final`, put into a job's area, were deleted with their files. So was `attempt-2` by the writer of a whole file.

**Cause.** Whatever began with `attempt-` was an earlier writer's.

**Fix.** Only a name that also ends with a writer's random word of 16 hex digits is.

**Test.** `test_publishing.py::test_a_folder_that_is_given_the_name_of_the_staging_area_keeps_the_users_own_attempts`, `WholeFile.TakesNoFolderOfTheUsersForAnAttempt`

**Cost.** None.
