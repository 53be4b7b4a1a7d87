# A script that fails after quick calls does not name the folder that it keeps

Group: scripts. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** Making small calls quiet.

**How it showed.** A script made one small call and then raised an error of its own. It left a folder `blockwork-*`, of which it had printed nothing.

**Cause.** The folder is kept for a resume, but a call names it only if that call fails or runs for a second.

**Fix.** A script that exits with an error names the folder.

**Test.** `test_resuming_series.py::test_a_script_that_fails_names_the_folder_that_it_keeps_and_its_resume_removes_that`.

**Cost.** None.
