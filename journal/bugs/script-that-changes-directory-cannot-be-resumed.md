# A script that had called `os.chdir` could not be resumed

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The resume did not find the script.

**Cause.** `job.json` had the working directory at the launch of the job.

**Fix.** It has the one in which the library was loaded. If Python was given a relative path to the script, it has the one that this was relative to.

**Test.** `test_resuming_scripts.py::test_the_printed_command_goes_on_from_the_commit`, and `test_resuming_scripts.py::test_a_script_that_changes_directory_before_its_import_is_resumed`

**Cost.** None.
