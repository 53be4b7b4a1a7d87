# A script that ends well in a resume keeps its folder

Group: scripts. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** Making small calls quiet.

**How it showed.** The folder `blockwork-*` was still there after `blockwork resume` had exited with 0, although the guide says that it is removed when the script ends well.

**Cause.** Only a directory that this run had made was removed.

**Fix.** A resumed call of the library that was given no directory counts as in one that we chose.

**Test.** `test_resuming_series.py::test_a_script_that_fails_names_the_folder_that_it_keeps_and_its_resume_removes_that`.

**Cost.** None.
