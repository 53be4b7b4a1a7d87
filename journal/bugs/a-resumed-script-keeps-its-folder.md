# A script that ends well in a resume keeps its folder

Group: scripts. Kind: lesser fault. Rank: 3. State: open.

**Found by.** Making small calls quiet.

**How it showed.** The folder `blockwork-*` was still there after `blockwork resume` had exited with 0, although the guide says that it is removed when the script ends well.

**Cause.** It has not been traced.

**To avoid it.** Delete it.

**Test.** `test_known_issues_in_python.py::test_a_script_that_ends_well_in_a_resume_leaves_no_folder`, which is expected to fail.
