# A loss of power brought back the staging area of a finished job

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the core, whose check cuts the power of the output's disk after a job has ended.

**How it showed.** The output was whole, but a hidden `-staged` folder lay beside it for good.

**Cause.** The folder's removal was not synced.

**Fix.** The launcher that removes the area syncs the folder around it.

**Test.** `test_output.py::test_the_removal_of_the_staging_area_is_synced`

**Cost.** One more sync for each output.
